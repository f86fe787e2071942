"""Input: the first token key of a `cluster up` cluster is rotated as security.md describes. The
cluster is stopped, and started again. The control changes no key.
Expected: it starts, and serves a valid token (A10, O2).
6876c5a: `cluster up` exits 7 and starts no server, because `write_admin_config` cannot renew
client.toml. The error omits the context that names token-issuer.pem. bb9feb3 passes.
"""

from support import Cluster, check_result, describe_exit, exit_with_status, get_json, run_lazypage

for name in ("control", "rotated key"):
    cluster = Cluster("--shards=1")
    keys_command = ("keys", "--key-dir", cluster.data_directory / "keys")
    old_id = get_json(*keys_command, "list-issuers")["issuers"][0]["id"]
    token_flags = ["--volume=*", "--access=admin"]
    if name == "rotated key":
        issuer_path = cluster.create_path()
        get_json(*keys_command, "add-issuer", "--max-access=admin", "--output", issuer_path)
        run_lazypage(*keys_command, "remove-issuer", "--", old_id, check=True)
        token_flags.append(f"--issuer-key={issuer_path}")
    environment = {"LAZYPAGE_TOKEN": get_json("token", "create", *token_flags)["token"]}
    cluster.run_command("down")
    flags = ("--detach", "--data-dir", cluster.data_directory)
    start = run_lazypage("cluster", "up", *flags, environment=environment)
    listing = run_lazypage("volume", "list", "--timeout=10s", environment=environment)
    check_result(
        f"{name}: the cluster starts and serves",
        (start.returncode, listing.returncode) == (0, 0),
        f"volume list: exit {listing.returncode}; cluster up: {describe_exit(start)}",
    )
    cluster.run_command("down")
exit_with_status()
