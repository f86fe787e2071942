# K218: `browser_certificate` ignores the configuration's directory

Status: fixed

Found by a model tester of the operator's tools. The manual's example did not start in another working directory.

**Cause.** Only `key_dir` and `data_dir` were resolved.

**Fix.** Both files are resolved too.

**Tests.** `security/browser_certificate_path_ignores_config_directory`.
