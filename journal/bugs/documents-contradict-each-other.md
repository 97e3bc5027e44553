# The documents contradicted each other in 25 places

**Found by** a model's reading of them at 4e677a79, while it listed the promises.

**Cause.** A rule was told in several places, and changed in one.

**Fix.** Where behaviour was in question, the code now follows the safer statement: drained servers, request ids, rival drains and tokens each have an entry here.
Most of the other sentences went when the manual's pages were merged. The rest now name their condition: which calls any server takes, when a ttl moves shards,
what a far proposal hears, which verdicts a pulse undoes, and how a pod is upgraded.

**Test.** None judges what a sentence means. `documents` checks commands, flags and links.

**Left.** The `.proto` says that a request of 65,536 entries is always accepted, and the manual that an idle pod takes one. A busy pod may refuse it.
