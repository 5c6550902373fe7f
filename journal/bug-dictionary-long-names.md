# Long names in a dictionary exhausted memory

**Found by** a review. A label, unit, name or faulty attribute of 1 MB was copied for each use, so a file of 2 MB could take gigabytes to parse, to list or to decode one packet.

**Cause.** The limit of 256 MiB counted only what commands inherit. It missed qualified names, base types, the reasons for unsupported constructs, and all text that is built after parsing.

**Fix.** Every copy counts against a limit: those of the parser and of the list of commands against the 256 MiB, and those for one packet against 16 MiB. A type's description ends after 64 KiB.
The qualified name of a space system has at most 4,096 bytes, because each reference copies it. A limit on every name was rejected: it would still allow 65,000 fields times the limit, for each matching command.

**Cost.** Parsing describes each free argument once. A dictionary beyond the limits is refused, also one that an earlier release has registered.

**Tests.** `long_names.rs` in `orbital-xtce`.
