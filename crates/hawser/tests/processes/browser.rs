//! Headless Chromium, driven over its debugging pipe.
//!
//! A pipe needs no port, and Chromium exits when it closes, however the test ends.

use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, Receiver};

use anyhow::{Context, Result, ensure};
use hawser_harness::{PATIENCE, wait_until};
use serde_json::{Value, json};
use tempfile::TempDir;

/// Chromium reads its pipe from descriptor 3 and writes to 4.
const SHELL: &str = r#"exec chromium "$@" 3<&0 4>&1 </dev/null >/dev/null 2>&1"#;
const FLAGS: &str = "--headless --remote-debugging-pipe --disable-gpu --disable-dev-shm-usage \
                     --disable-quic --no-first-run --no-proxy-server --disable-sync \
                     --disable-background-networking --disable-component-update";

pub struct Browser {
    process: Child,
    messages: Receiver<Value>,
    last_id: u64,
    session: Value,
    /// Exceptions that no script caught.
    pub crashes: Vec<Value>,
    _profile: TempDir,
}

impl Browser {
    pub fn start() -> Result<Self> {
        let (profile, mut shell) = (tempfile::tempdir()?, Command::new("sh"));
        shell.args(["-c", SHELL, "sh"]).args(FLAGS.split_whitespace());
        shell.arg(format!("--user-data-dir={}", profile.path().display()));
        // Its sandbox refuses root, and needs root to install. It opens only our own pages.
        shell.arg("--no-sandbox").envs(hawser_stock::chromium_environment()?);
        let mut process = shell.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let (output, (sender, messages)) = (process.stdout.take().unwrap(), mpsc::channel());
        std::thread::spawn(move || {
            let mut frames = BufReader::new(output).split(0).map_while(Result::ok);
            frames.try_for_each(|frame| sender.send(serde_json::from_slice(&frame).unwrap()))
        });
        let (session, crashes) = Default::default();
        let mut browser =
            Self { process, messages, last_id: 0, session, crashes, _profile: profile };
        let tab = browser.call("Target.createTarget", json!({ "url": "about:blank" }))?;
        let tab = json!({ "targetId": tab["targetId"], "flatten": true });
        browser.session = browser.call("Target.attachToTarget", tab)?["sessionId"].take();
        browser.call("Runtime.enable", json!({}))?;
        // A tab that is not in front would ask nothing.
        browser.call("Emulation.setFocusEmulationEnabled", json!({ "enabled": true }))?;
        Ok(browser)
    }

    pub fn open(&mut self, url: &str) -> Result<()> {
        self.call("Page.navigate", json!({ "url": url })).map(drop)
    }

    /// Waits until the elements that match, taken together, show each of `words`.
    pub fn expect(&mut self, selector: &str, words: &[&str]) -> Result<()> {
        let script = format!("{}.map((it) => it.innerText).join(' ')", all(selector));
        let mut shown = String::new();
        let found = wait_until(&format!("{selector} to show {words:?}"), || {
            let text = self.evaluate(&script).unwrap_or_default();
            shown = Vec::from_iter(text.as_str().unwrap_or_default().split_whitespace()).join(" ");
            words.iter().all(|word| shown.contains(word))
        });
        found.with_context(|| format!("it shows {shown:?}; crashes: {:?}", self.crashes))
    }

    pub fn expect_count(&mut self, selector: &str, count: usize) -> Result<()> {
        let script = format!("{}.length", all(selector));
        wait_until(&format!("{count} of {selector}"), || {
            self.evaluate(&script).is_ok_and(|found| found == count)
        })
    }

    /// The first that matches, once there is one.
    pub fn click(&mut self, selector: &str) -> Result<()> {
        let script = format!("{}.some((it) => !it.click())", all(selector));
        wait_until(selector, || self.evaluate(&script).is_ok_and(|clicked| clicked == true))
    }

    pub fn search(&mut self, text: &str) -> Result<()> {
        let typing = format!("it.value = {}, it.dispatchEvent(new Event('input'))", json!(text));
        let script = format!("{}.some((it) => ({typing}))", all("[type=search]"));
        wait_until("a search box", || self.evaluate(&script).is_ok_and(|typed| typed == true))
    }

    pub fn resize(&mut self, width: u32) -> Result<()> {
        let screen =
            json!({ "width": width, "height": 800, "deviceScaleFactor": 1, "mobile": false });
        self.call("Emulation.setDeviceMetricsOverride", screen).map(drop)
    }

    /// By how many pixels the first element that matches can be scrolled sideways.
    pub fn overflow(&mut self, selector: &str) -> Result<Value> {
        self.evaluate(&format!("{}.map((it) => it.scrollWidth - it.clientWidth)[0]", all(selector)))
    }

    pub fn evaluate(&mut self, expression: &str) -> Result<Value> {
        let mut outcome = self.call("Runtime.evaluate", json!({ "expression": expression }))?;
        Ok(outcome["result"]["value"].take())
    }

    fn call(&mut self, method: &str, parameters: Value) -> Result<Value> {
        self.last_id += 1;
        let mut request = json!({ "id": self.last_id, "method": method, "params": parameters });
        if !self.session.is_null() {
            request["sessionId"] = self.session.clone();
        }
        self.process.stdin.as_ref().unwrap().write_all(format!("{request}\0").as_bytes())?;
        loop {
            // Its first start on a busy machine is slow.
            let mut message =
                self.messages.recv_timeout(3 * PATIENCE).context("Chromium is silent")?;
            if message["method"] == "Runtime.exceptionThrown" {
                self.crashes.push(message["params"].take());
            } else if message["id"] == self.last_id {
                ensure!(message["error"].is_null(), "{method}: {}", message["error"]);
                return Ok(message["result"].take());
            }
        }
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        drop(self.process.stdin.take());
        let _ = wait_until("its exit", || !matches!(self.process.try_wait(), Ok(None)));
        let _ = self.process.kill();
    }
}

fn all(selector: &str) -> String {
    format!("[...document.querySelectorAll({})]", json!(selector))
}
