//! Clusters that ask who is calling.

mod audit;
mod changes;
mod commands;
mod doors;
mod every_request;
mod http;
mod in_doubt;
mod listings;
mod mirror_secrets;
mod out_of_touch;
mod producers;
mod secrecy;
mod share_groups;
mod stock_clients;
mod strangers;
mod walk;

use std::fs;
use std::process::Command;

use anyhow::{Result, ensure};
use hawser_access::Secret;
use hawser_access::scram::{SaltedPassword, USUAL_ITERATIONS};
use hawser_harness::{Builder, Cluster};
use hawser_model::metadata::{Acl, Matching, Operation, Permission, ResourceKind, ScramHash};
use hawser_protocol::kafka::StrBytes;
use hawser_protocol::kafka::messages::alter_user_scram_credentials_request::*;
use hawser_protocol::kafka::messages::create_acls_request::AclCreation;
use hawser_protocol::kafka::messages::delete_acls_request::DeleteAclsFilter;
use hawser_protocol::kafka::messages::*;
use tempfile::TempDir;

use crate::client::Connection;
use crate::hawser;

/// Every secret of these tests begins so, and no log may hold it.
const SECRET_MARK: &str = "hush-";
const ANY: i8 = 1;

/// Builds a message from its default and some fields.
macro_rules! with {
    ($type:ty { $($field:ident: $value:expr),* }) => {{
        let mut message = <$type>::default();
        $(message.$field = $value;)*
        message
    }};
}
use with;

/// An operation on a resource.
type Right = (Operation, ResourceKind, &'static str);

const fn on_cluster(operation: Operation) -> Right {
    (operation, ResourceKind::Cluster, Acl::CLUSTER)
}

const fn on_topic(operation: Operation, name: &'static str) -> Right {
    (operation, ResourceKind::Topic, name)
}

const fn on_group(operation: Operation, name: &'static str) -> Right {
    (operation, ResourceKind::Group, name)
}

const fn on_transaction(operation: Operation, name: &'static str) -> Right {
    (operation, ResourceKind::TransactionalId, name)
}

fn name<T: From<StrBytes>>(text: &str) -> T {
    StrBytes::from_string(text.to_owned()).into()
}

pub fn password(user: &str) -> String {
    format!("{SECRET_MARK}{user}")
}

/// These tests expect each request to be served at once, however slow the machine's disk is.
fn one_broker() -> Builder {
    let shape = crate::one_broker().set("testing.memory_disks", "1ms");
    shape.set("controller.broker_session_timeout", "60s").set("broker.stall_timeout", "60s")
}

/// A cluster with every mechanism, and the super user `admin`.
pub struct Locked {
    pub cluster: Cluster,
    _secrets: TempDir,
}

impl Locked {
    pub fn start(shape: Builder) -> Result<Self> {
        Self::offering("SCRAM-SHA-256,SCRAM-SHA-512,PLAIN", shape)
    }

    fn offering(mechanisms: &str, shape: Builder) -> Result<Self> {
        let secrets = tempfile::tempdir()?;
        let [admin, nodes] = ["admin", "nodes"].map(|name| secrets.path().join(name));
        fs::write(&admin, password("admin") + "\n")?;
        fs::write(&nodes, password("every-node-of-the-cluster"))?;
        let shape = shape
            .set("security.sasl", mechanisms)
            .set("security.admin_password_file", admin.display())
            .set("security.node_secret_file", nodes.display())
            .set("process.log_level", "trace");
        Ok(Self { cluster: shape.start()?, _secrets: secrets })
    }

    /// With the user `truck`, who has no rights, and the topic `scans`.
    fn with_truck(shape: Builder) -> Result<Self> {
        let locked = Self::start(shape)?;
        locked.log_in("admin")?.add_user("truck")?;
        hawser_harness::run(&mut locked.hawser("admin", "topic create scans --partitions 1"))?;
        Ok(locked)
    }

    fn log_in(&self, user: &str) -> Result<Connection> {
        self.log_in_at(1, user)
    }

    fn log_in_at(&self, broker: u32, user: &str) -> Result<Connection> {
        let mut connection = Connection::to(self.cluster.node(broker).kafka.as_ref().unwrap())?;
        connection.call(&SaslHandshakeRequest::default().with_mechanism("PLAIN".into()), 1)?;
        let login = format!("\0{user}\0{}", password(user));
        let answer = connection
            .call(&SaslAuthenticateRequest::default().with_auth_bytes(login.into()), 2)?;
        ensure!(answer.error_code == 0, "{answer:?}");
        Ok(connection)
    }

    /// `words` are split at spaces.
    pub fn hawser(&self, user: &str, words: &str) -> Command {
        let mut command = hawser();
        command.args(words.split(' ')).env("HAWSER_BOOTSTRAP", self.cluster.bootstrap());
        command.env("HAWSER_USER", user).env("HAWSER_PASSWORD", password(user));
        command
    }

    pub fn finish(self) -> Result<()> {
        for node in self.cluster.nodes() {
            let log = node.log_text();
            let leak = log.lines().find(|line| line.contains(SECRET_MARK));
            ensure!(leak.is_none(), "node {} logged a secret: {leak:?}", node.id);
        }
        self.cluster.finish()
    }
}

/// What a super user does.
impl Connection {
    fn add_user(&mut self, user: &str) -> Result<()> {
        self.set_password(user, &password(user))
    }

    fn set_password(&mut self, user: &str, password: &str) -> Result<()> {
        self.set_credential(user, ScramHash::Sha512, password)
    }

    fn set_credential(&mut self, user: &str, hash: ScramHash, password: &str) -> Result<()> {
        let salted =
            SaltedPassword::derive(hash, &Secret::new(password), b"salt", USUAL_ITERATIONS);
        let credential = ScramCredentialUpsertion::default()
            .with_name(name(user))
            .with_mechanism(hash as i8)
            .with_iterations(USUAL_ITERATIONS.get() as i32)
            .with_salt("salt".into())
            .with_salted_password(salted.expose().to_vec().into());
        self.alter_users(
            &AlterUserScramCredentialsRequest::default().with_upsertions(vec![credential]),
        )
    }

    fn delete_user(&mut self, user: &str) -> Result<()> {
        self.delete_credential(user, ScramHash::Sha512)
    }

    fn delete_credential(&mut self, user: &str, hash: ScramHash) -> Result<()> {
        let credential =
            ScramCredentialDeletion::default().with_name(name(user)).with_mechanism(hash as i8);
        self.alter_users(
            &AlterUserScramCredentialsRequest::default().with_deletions(vec![credential]),
        )
    }

    fn alter_users(&mut self, request: &AlterUserScramCredentialsRequest) -> Result<()> {
        let answer = self.call(request, 0)?;
        ensure!(answer.results[0].error_code == 0, "{answer:?}");
        Ok(())
    }

    /// From now on these are the only ACLs, and they are the truck's.
    fn set_acls(&mut self, allowed: &[Right], denied: &[Right]) -> Result<()> {
        let all = DeleteAclsFilter::default()
            .with_resource_type_filter(ANY)
            .with_resource_name_filter(None)
            .with_pattern_type_filter(ANY)
            .with_principal_filter(None)
            .with_host_filter(None)
            .with_operation(ANY)
            .with_permission_type(ANY);
        let answer = self.call(&DeleteAclsRequest::default().with_filters(vec![all]), 3)?;
        ensure!(answer.filter_results[0].error_code == 0, "{answer:?}");

        let allowed = allowed.iter().map(|&right| acl(Permission::Allow, right));
        let acls = allowed.chain(denied.iter().map(|&right| acl(Permission::Deny, right)));
        let answer = self.call(&CreateAclsRequest::default().with_creations(acls.collect()), 3)?;
        ensure!(answer.results.iter().all(|result| result.error_code == 0), "{answer:?}");
        Ok(())
    }
}

fn acl(permission: Permission, (operation, kind, resource): Right) -> AclCreation {
    AclCreation::default()
        .with_resource_type(kind as i8)
        .with_resource_name(name(resource))
        .with_resource_pattern_type(Matching::Literal as i8)
        .with_principal(name("User:truck"))
        .with_host(name("*"))
        .with_operation(operation as i8)
        .with_permission_type(permission as i8)
}

fn scan() -> ProduceRequest {
    let now =
        hawser_model::Timestamp::new(std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as i64);
    let batch = hawser_protocol::batch::Builder::new().record(now, None, Some(b"parcel-17"));
    hawser_protocol::kafka::client::produce_request("scans", [(0, &batch.finish())])
}
