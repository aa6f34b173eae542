# Moving a restart's work away from slow servers

A count of late owners used to decide whether a client decoded. Three slow servers therefore caused a tail, and a wrong verdict of "no overload" caused a collapse.
Each decision now compares a server with the members that would take its work. [The manual](../../docs/internals/erasure-coding.md#reads) has the rules.
