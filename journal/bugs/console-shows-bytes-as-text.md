# The console showed the bytes FF 00 just like the text `\xff\x00`

Status: fixed, wrong answer

**Cause.** A field was one string, with escapes in it. One stray byte had all the field's other characters escaped too, and nothing showed more than its first 2,048 bytes.

**Fix.** A field is sent as alternate runs of text and escapes, and the page highlights the escapes. Doubling each backslash would also have been unambiguous, but makes JSON values hard to read. Each record has a page of its own.

**Tests.** `stray_bytes_never_look_like_text_and_spoil_none_around_them`, and the console's test of messages, which now expects `\u0000` for the valid character NUL.
