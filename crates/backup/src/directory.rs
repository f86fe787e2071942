//! The operations on a directory backup that `LocalFileSystem` does not perform safely.
//!
//! Its listing omits a file whose `stat` fails. Its deletes are not synced, and neither is a file that
//! a killed process has linked.

use std::{
    collections::BTreeSet,
    fs, io,
    path::{Path, PathBuf},
};

use lazypage_core::{Error, Result, error};

fn describe_failure(path: &Path, cause: &io::Error) -> Error {
    error!(Unavailable, "a request to the backup failed: {}: {cause}", path.display())
}

/// Converts `NotFound` to `None`. Every other error fails.
fn accept_not_found<T>(path: &Path, result: io::Result<T>) -> Result<Option<T>> {
    match result {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some).map_err(|cause| describe_failure(path, &cause)),
    }
}

/// Returns the path that the put of the temporary file `PATH#NUMBER` creates, or else `path`.
pub(crate) fn strip_temporary_suffix(path: &str) -> &str {
    path.split_once('#').map_or(path, |(final_path, _)| final_path)
}

pub(crate) fn is_temporary_file(path: &str) -> bool {
    path.contains('#')
}

/// Deletes the files at `paths` that exist. `LocalFileSystem` refuses the path of a temporary one.
pub(crate) fn delete_files(root: &Path, paths: &[String]) -> Result<()> {
    let mut paths = paths.iter().map(|path| root.join(path));
    paths.try_for_each(|path| accept_not_found(&path, fs::remove_file(&path)).map(drop))
}

/// Returns the path relative to `root`, and the length, of each file below `prefix`, also of the
/// temporary ones.
pub(crate) fn list_files(root: &Path, prefix: &str) -> Result<Vec<(String, u64)>> {
    let (mut files, mut directories) = (Vec::new(), vec![prefix.to_owned()]);
    while let Some(directory) = directories.pop() {
        let directory_path = root.join(&directory);
        let Some(entries) = accept_not_found(&directory_path, fs::read_dir(&directory_path))?
        else {
            // Without its root, the backup is unavailable and not empty.
            fs::metadata(root).map_err(|cause| describe_failure(root, &cause))?;
            continue;
        };
        for entry in entries {
            let entry = entry.map_err(|cause| describe_failure(&directory_path, &cause))?;
            let (file_name, path) = (entry.file_name(), entry.path());
            let Some(name) = file_name.to_str() else { continue };
            match accept_not_found(&path, fs::metadata(&path))? {
                Some(status) if status.is_dir() => directories.push(format!("{directory}/{name}")),
                Some(status) => files.push((format!("{directory}/{name}"), status.len())),
                None => {}
            }
        }
    }
    Ok(files)
}

/// Makes the entries of each existing directory `root/PREFIX` durable, and those of its ancestors up to `root`.
pub(crate) fn sync_directories(root: &Path, prefixes: &[String]) -> Result<()> {
    let ancestors = prefixes.iter().flat_map(|prefix| Path::new(prefix).ancestors());
    let paths: BTreeSet<PathBuf> = ancestors.map(|ancestor| root.join(ancestor)).collect();
    for path in paths.iter().rev() {
        accept_not_found(path, fs::File::open(path).and_then(|directory| directory.sync_all()))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn listing_fails_unless_a_file_or_prefix_is_known_to_be_absent() {
        let directory = tempfile::tempdir().unwrap();
        let root = directory.path();
        fs::create_dir_all(root.join("objects/layers")).unwrap();
        fs::write(root.join("objects/layers/a"), "abc").unwrap();
        fs::write(root.join("objects/layers/b#1"), "temporary").unwrap();
        symlink("absent", root.join("objects/deleted")).unwrap();
        assert_eq!(list_files(root, "objects").unwrap().len(), 2);
        delete_files(root, &["objects/layers/b#1", "objects/absent#1"].map(String::from)).unwrap();
        assert_eq!(list_files(root, "objects"), Ok(vec![("objects/layers/a".to_owned(), 3)]));
        assert_eq!(list_files(root, "holds"), Ok(Vec::new()));
        list_files(&root.join("absent"), "holds").unwrap_err();

        // The `stat` of this entry fails with ELOOP.
        symlink("cycle", root.join("objects/cycle")).unwrap();
        let error = list_files(root, "objects").unwrap_err();
        assert!(error.message.contains("objects/cycle"), "{error}");
    }
}
