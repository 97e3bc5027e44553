# The command guessed a pod, and hid its refusals

**Found by** a model's trial of 0.5.0 as a user.

| Showed | Cause | Fix |
|---|---|---|
| A bare `drain` hit a pod that nobody had chosen | The first `context set` made its pod the default | Only `context use` does, and `context use --none` undoes it |
| A refused `drain --json` printed no JSON | Each command printed its own JSON, and only when it had an answer | `main` prints the last complaint as JSON for any command that fails and has printed none, also when its flags do not parse |
| `certificate client` ignored `TENURE_DIR` | Seven commands declared a `--dir` of their own, and one of them read the variable | They share `add_pod_folder` or `with_environment` |
| A bad token was refused, and its file was not named | The token had lost its origin by the time of the call, and most commands passed the server's words on | A context records where its token and its servers came from, and the commands' failed calls go through `explain` |

**Where the JSON goes.** 0.5.0 kept standard output empty for a failed call, since scripts take whatever is there for the answer. A refusal is an answer, so it goes there now. When no answer came, that output is still empty.

**Which commands ignore `TENURE_DIR`.** The `--dir` of `init`, `restore` and `bench` says where to make a new pod. With the variable, a `restore FILE` that should only check a backup would write a pod.

**What the test of every command found.** `restart end` took a refused token for a pod that was still restarting, and waited for all of its `--wait`. Completion of a context's name worked only while some context was the default.

**Tests.** `tests/promises/test_refusals_of_the_command.py` and `test_contexts_name_pods`.
