//! One wake cycle on the volume `jobs` of `bindings/conformance/with-cluster`. It creates the
//! replica `tablet` and the file `jobs.db` in the current directory.

use std::sync::Arc;

use lazypage_client::{
    Client, ClientConfig, ErrorKind, Result, WriteOptions, params, parse_script,
};
use lazypage_transport::{NativeTransport, TransportOptions};
use tokio::runtime::Runtime;

const READ_STATUS: &str = "SELECT status FROM job WHERE id = 7";

fn main() -> Result<()> {
    let (config, runtime) = (ClientConfig::load_from_environment()?, Runtime::new()?);
    let options =
        TransportOptions { runtime: Some(runtime.handle().clone()), ..Default::default() };
    let client =
        Client::new(Arc::new(NativeTransport::with_options(&config, options)?), &config.token);
    let replica = client.open_replica("jobs", "tablet")?;
    assert_eq!(client.open_replica("jobs", "tablet").unwrap_err().kind, ErrorKind::ReplicaLocked);
    replica.pin_query("status", &parse_script(READ_STATUS, &[]))?;
    replica.sync()?;

    replica.set_offline(true);
    let options = WriteOptions::based_on(replica.query(READ_STATUS, &[])?.read_token);
    replica.execute("UPDATE job SET status = 'done' WHERE id = 7", &[], &options)?;
    drop(replica);

    let replica = client.open_replica("jobs", "tablet")?;
    assert_eq!(replica.sync()?.committed.len(), 1);

    let admin = client.get_admin();
    admin.export_file("jobs", None, "jobs.db".as_ref(), |_| {})?;
    admin.import_file("jobs.db".as_ref(), "copy", |_| {})?;
    let copy = client.open_replica("copy", "copy")?;
    assert_eq!(copy.query(READ_STATUS, &[])?.rows.rows, [params!["done"]]);
    drop((copy, replica, admin, client));
    // This joins the network threads. Wine can deadlock if ExitProcess ends a running thread.
    drop(runtime);
    println!("the offline write has committed");
    Ok(())
}
