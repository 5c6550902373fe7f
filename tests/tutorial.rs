//! Runs the `console` blocks of docs/tutorial.md in an empty directory, and compares their output.

use std::path::Path;
use std::process::{Command, Output};

const TUTORIAL: &str = include_str!("../docs/tutorial.md");
const COMMAND_TIMEOUT: &str = "15m";

struct Step {
    command: &'static str,
    expected_lines: Vec<&'static str>,
}

/// A working directory, whose cluster is stopped also if the test fails.
struct Shell(tempfile::TempDir);

impl Shell {
    fn run_command(&self, command: &str) -> Output {
        let binary_directory = Path::new(env!("CARGO_BIN_EXE_orbital")).parent().unwrap();
        Command::new("timeout")
            .args([COMMAND_TIMEOUT, "sh", "-c", &format!("exec 2>&1; {command}")])
            .current_dir(&self.0)
            .env("PATH", format!("{}:{}", binary_directory.display(), std::env::var("PATH").unwrap()))
            .env("REPOSITORY", env!("CARGO_MANIFEST_DIR"))
            .env_remove("ORBITAL_CLUSTER")
            .env_remove("ORBITAL_PROFILE")
            .output()
            .unwrap()
    }
}

impl Drop for Shell {
    fn drop(&mut self) {
        self.run_command("orbital cluster down");
    }
}

fn parse_steps() -> Vec<Step> {
    let blocks = TUTORIAL.split("```").filter_map(|block| block.strip_prefix("console"));
    let parse_step = |text: &'static str| {
        let mut lines = text.lines();
        Step { command: lines.next().unwrap(), expected_lines: lines.collect() }
    };
    blocks.flat_map(|block| block.split("\n$ ").skip(1)).map(parse_step).collect()
}

/// Replaces each word that has a digit, since indexes, hashes and times differ between runs.
fn mask_numbers(line: &str) -> String {
    let has_digit = |word: &str| word.contains(|character: char| character.is_ascii_digit());
    Vec::from_iter(line.split_whitespace().map(|word| if has_digit(word) { "#" } else { word })).join(" ")
}

/// An `expected` line that ends in an ellipsis is a prefix.
fn is_matching_line(actual: &str, expected: &str) -> bool {
    match expected.strip_suffix('…') {
        Some(prefix) => actual.starts_with(prefix) || mask_numbers(actual).starts_with(&mask_numbers(prefix)),
        None => mask_numbers(actual) == mask_numbers(expected),
    }
}

fn find_word_after(text: &str, label: &str) -> String {
    text.split_whitespace().skip_while(|word| *word != label).nth(1).unwrap().to_owned()
}

#[test]
fn run_every_command_of_tutorial() {
    let steps = parse_steps();
    assert_eq!(steps.len(), TUTORIAL.matches("\n$ ").count());
    let shell = Shell(tempfile::tempdir().unwrap());
    let mut entry_index = String::new();
    let mut command_id = String::new();
    for Step { command, expected_lines } in steps {
        let command = command.replace(" INDEX", &format!(" {entry_index}")).replace(" ID", &format!(" {command_id}"));
        let output = shell.run_command(&command);
        let text = String::from_utf8(output.stdout).unwrap();
        println!("$ {command}\n{text}");
        let is_error_expected = expected_lines.iter().any(|line| line.starts_with("error:"));
        assert_eq!(output.status.success(), !is_error_expected, "`{command}` ended with {}", output.status);
        for expected in expected_lines {
            assert!(text.lines().any(|line| is_matching_line(line, expected)), "`{command}` lacks `{expected}`");
        }
        if command.starts_with("orbital submit") {
            entry_index = find_word_after(&text, "index");
        } else if command.starts_with("orbital command issue") {
            command_id = find_word_after(&text, "command");
        }
    }
    assert_eq!(command_id.len(), 64, "the tutorial issues no command");
}

#[test]
fn compare_words_and_ignore_numbers() {
    assert!(is_matching_line("7  root-final  2031-05-04T12:00:00Z", "0 root-final …"));
    assert!(!is_matching_line("7  ground-final  2031-05-04T12:00:00Z", "0 root-final …"));
    assert!(!is_matching_line("executed twice", "executed"));
}
