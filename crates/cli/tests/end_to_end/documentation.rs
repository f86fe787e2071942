//! Runs the examples of docs/reference/cli.md and docs/operating/operations.md.

use std::{fs, path::Path, process::Command};

use lazypage_cluster::{ClusterOptions, Deployment, LocalCluster};

use crate::support::{BINARY, Cli};

fn extract_blocks(markdown: &str, language: &str) -> String {
    let opening = format!("```{language}\n");
    let blocks = markdown.split(&opening).skip(1);
    blocks.map(|rest| rest.split_once("```").unwrap().0).collect()
}

#[test]
fn the_command_line_examples_run_in_order() {
    let cli = Cli::new("");
    let source = rusqlite::Connection::open(cli.get_path("jobs.db")).unwrap();
    source.execute_batch(include_str!("../../../../bindings/conformance/jobs.sql")).unwrap();
    let manual = include_str!("../../../../docs/reference/cli.md");
    fs::write(cli.get_path("claim.json"), extract_blocks(manual, "json")).unwrap();
    let binary_directory = Path::new(BINARY).parent().unwrap().display();
    let output = Command::new("sh")
        .args(["-exc", &extract_blocks(manual, "sh")])
        .current_dir(cli.get_path(""))
        .env("PATH", format!("{binary_directory}:{}", std::env::var("PATH").unwrap()))
        .env_remove("LAZYPAGE_TOKEN")
        .output()
        .unwrap();
    // Dropping it ends the processes that a failed example has left.
    let _cluster = LocalCluster::open(&cli.get_path("cluster"), ClusterOptions::default());
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    assert!(cli.get_path("copy.db").exists());
}

#[test]
fn the_example_cluster_file_is_valid() {
    let cli = Cli::new("");
    let path = cli.get_path("cluster.toml");
    fs::write(
        &path,
        extract_blocks(include_str!("../../../../docs/operating/operations.md"), "toml"),
    )
    .unwrap();
    assert_eq!(Deployment::read_file(&path).unwrap().list_endpoints().len(), 3);
}
