# Disabling security stored resends again and restarted groups

**Found by** a model tester. After a restart without `security.directory`, a repeated import stored its 10 events again, and a group delivered all 34 events.

**Cause.** Writer ids and groups are stored under their principal, and a client without a token has none.

**Fix.** A node that has run with security has the file `secured`, and refuses to start without security. The manual's runbook names the stored ids, under
which writers and reader groups continue exactly.

**Options.** Refusing only the affected names, as enabling security does, needs an index of writer ids by prefix, and cannot tell `truck/7` from the id `truck`
of a principal `7`. Forbidding the change would make the enabling of security irreversible.

**Second fix.** The file did not cover a restore, nor a directory of an earlier release. A secured store now creates the object `secured` with its conditional
write of an owner record, and a store without security refuses that write while the object exists. An earlier release's file `tokens` counts as the file `secured`.
The file stays, since a node serves from its journal while the bucket is unreachable. A field in the manifests would need all of them rewritten when security is disabled.

**Limit.** A bucket that only earlier releases have used does not record the mode, and a cluster without security could have stored the same names. Its restore is not checked.

1. A secured cluster of format 3 stores the group `g` of the principal `p` as `p/g`. A cluster without security stores its group `p/g` in the same way, which the runbook relies on.
2. The only other trace is `revoked/`. A secured cluster that has revoked no token has no such object, and one that disabled security under an earlier release keeps them.
3. So two buckets are equal, of which one must restore without security. Writer ids do not matter, since a restore keeps no writer entry from before format 4.

Refusing every old bucket with a slash in a group name would need an override, and stop a documented restore. This argument is from reading, and has not been checked.

**Tests.** The two runbook tests of `EnablingSecurityTest`, and `DataDirectoryTest`.

**Cost.** An empty file, an object, and one request with each write of an owner record.
