# Three wrong assumptions about tokens and their keys

Status: fixed, security

Fixed. Broken promise P111. Found by a tester of the guards, and by a review of what we assume of `jsonwebtoken`.

| how it showed | cause | fix | test |
|---|---|---|---|
| A token whose `iss` is a list was taken | The library allows a list | It must be one string | `an_expired_forged_or_foreign_token_is_refused` |
| A key that is not for verifying could vouch for a token | Nobody read `key_ops` | Such a key is passed over | `only_public_keys_for_signing_are_taken_each_for_its_own_algorithm` |
| After a rotation, a token without `kid` was called forged for up to 62 s | Only an unknown `kid` caused a fetch | It is called forged only after a fresh fetch | `a_token_that_names_no_key_is_taken_as_soon_as_the_issuer_lists_its_key` |

**Cost.** A forged token without `kid` waits up to 2 s for its refusal, and while the issuer is down it is only disconnected.
