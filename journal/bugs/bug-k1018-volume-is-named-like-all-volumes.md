# K1018: a volume can be named `*`, and a token for that name opens all volumes

Status: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** `volume create '*'` succeeded. A backend that names volumes after its customers' input would then issue a token for all volumes.

**Cause.** A token uses `*` for all volumes, and nothing reserved that name.

**Fix.** The servers refuse to create, import or fork a volume with that name. An existing one stays usable, so that it can be exported.

**Test.** `security/volume_is_named_like_all_volumes`.
