//! `hawser user` and `hawser acl`.

use std::fs::{self, File};

use anyhow::Result;
use hawser_harness::run;

use super::{Locked, one_broker, password};
use crate::complaint_of;

fn holding(locked: &Locked, text: &str) -> Result<File> {
    let path = locked.cluster.dir().join("input");
    fs::write(&path, text)?;
    Ok(File::open(path)?)
}

#[test]
fn a_user_is_made_given_rights_and_shut_out_from_the_command_line() -> Result<()> {
    let locked = Locked::start(one_broker())?;
    let admin = |words| locked.hawser("admin", words);
    let reading = || locked.hawser("truck", "consume scans --until end");
    run(&mut admin("topic create scans"))?;
    let saved = holding(&locked, &format!("\u{feff}{}\r\n", password("truck")))?;
    run(admin("user set truck").stdin(saved))?;
    assert!(run(&mut admin("user list"))?.contains("truck  SCRAM-SHA-256, SCRAM-SHA-512"));
    assert!(complaint_of(&mut reading()).contains("no right"));

    let rights = run(&mut admin("acl add User:truck read,write --topic sc --prefixed"))?;
    assert!(rights.contains("truck  Allow Write  Topic prefix  sc"), "{rights}");
    run(locked.hawser("truck", "produce scans").stdin(holding(&locked, "parcel-17\n")?))?;
    assert_eq!(run(&mut reading())?.trim(), "parcel-17");

    run(&mut admin("acl add * all --topic scans --deny"))?;
    assert!(complaint_of(&mut admin("acl remove * all --topic scans")).contains("no ACL"));
    assert!(complaint_of(&mut reading()).contains("no right"));
    run(&mut admin("acl remove * all --topic scans --deny"))?;
    run(&mut reading())?;

    assert!(
        complaint_of(&mut locked.hawser("truck", "acl add truck all --cluster")).contains("Alter")
    );
    run(&mut admin("user delete truck"))?;
    assert!(complaint_of(&mut reading()).contains("cannot log in"));
    assert!(complaint_of(&mut admin("user delete truck")).contains("no user"));
    for (input, cause) in [("", "empty"), ("one\ntwo\n", "one line")] {
        assert!(
            complaint_of(admin("user set van").stdin(holding(&locked, input)?)).contains(cause)
        );
    }
    locked.finish()
}

#[test]
fn the_commands_wait_for_the_lease_of_a_broker_that_has_just_died() -> Result<()> {
    let locked = Locked::start(one_broker().brokers(3))?;
    locked.cluster.kill(3)?;

    let rights = run(&mut locked.hawser("admin", "acl add truck describe-configs --cluster"))?;

    assert!(rights.contains("Allow DescribeConfigs"), "{rights}");
    locked.finish()
}
