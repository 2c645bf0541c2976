//! The operator's step after a loss: what `hawser transaction` does.

use hawser_protocol::batch::Outcome;
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::admin::TransactionInDoubt;

use super::Sim;
use crate::agenda::millis;

const MOST_ROUNDS: usize = 100;

impl Sim {
    /// The transactions that the status lists as in doubt, once every running broker has searched.
    #[track_caller]
    pub fn transactions_in_doubt(&mut self) -> Vec<TransactionInDoubt> {
        let asked_at = self.cluster().position;
        for _ in 0..MOST_ROUNDS {
            self.run_for(millis(300));
            if let Some(found) = self.status().map(|it| it.transactions)
                && found.searched_to >= asked_at
                && found.searching.is_empty()
            {
                return found.listed;
            }
        }
        panic!("the search does not end: {:?}", self.status().map(|it| it.transactions));
    }

    pub fn decide_transaction(
        &mut self,
        transaction: &TransactionInDoubt,
        outcome: Outcome,
    ) -> Result<(), ErrorCode> {
        let code = match transaction.marker_request(outcome) {
            Some(request) => {
                let leader =
                    self.leader(transaction.partition).ok_or(ErrorCode::LeaderNotAvailable)?;
                self.request(leader, &request, 1)?.markers[0].topics[0].partitions[0].error_code
            }
            None => self.operate(transaction.operation(outcome)).map_or_else(|it| it.code, |()| 0),
        };
        ErrorCode::try_from_code(code).map_or(Ok(()), Err)
    }

    /// Decides every transaction in doubt, and returns them.
    #[track_caller]
    pub fn decide_transactions(
        &mut self,
        outcome_of: impl Fn(&TransactionInDoubt) -> Outcome,
    ) -> Vec<TransactionInDoubt> {
        let mut decided = Vec::new();
        for _ in 0..MOST_ROUNDS {
            let mut listed = self.transactions_in_doubt();
            if listed.is_empty() {
                return decided;
            }
            listed.retain(|it| self.decide_transaction(it, outcome_of(it)).is_ok());
            decided.append(&mut listed);
        }
        panic!("these cannot be decided: {:?}", self.transactions_in_doubt());
    }
}
