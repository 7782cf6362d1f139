# A revocation that took effect was absent from the audit log

**Found by** a model tester of access control. `token revoke` timed out in an outage of the object store. Every node refused the token, and none had an audit line.

**Cause.** `AuditLog` logged a successful reply. Many changes wait after their commit, and that wait can fail, or end with the leadership.

**Fix.** The leader logs `change=` when the command commits. A leader can also die between proposing a command and applying it, so it logs `request=` first. Putting the principal into
each command would let every voter log it, but changes the format of all of them.

**Test.** `AuditLogIT`.

**Cost.** One more line for each attempt of an administrative change.
