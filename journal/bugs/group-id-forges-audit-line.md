# A Kafka group id wrote whole lines into the audit log

**Found by** a model tester of access control. A read token's group id with line feeds put a forged `AuditLog` line into a node's log, and an escape sequence into `group list`.

**Cause.** Only `AuditLog` removed control characters. Many other messages of the same log name a client's text.

**Fix.** A node escapes control characters in every logged line, those of exceptions included, and the command in every table cell. Refusing such ids would have left
client ids, table names and reasons open, and would strand existing groups.

**Test.** `ControlCharactersTest`. **Cost.** One scan of each logged line.
