#pragma once

#include <functional>

#include "cli/command.h"
#include "cli/failure.h"
#include "cli/remote/contexts.h"
#include "client/client.h"

namespace tenure::cli {

// The pod that a command is aimed at.
struct Target {
  client::Client& client;
  bool json;        // The output is for a program.
  std::string dir;  // The pod's, if it was named by one.
};

// One of all the pods that have a context.
struct NamedStatus {
  std::string name;
  Result<v1::StatusResponse> status;
  client::Options options;  // By which it was asked.
};
using RunOnAll = std::function<Exit(const std::vector<NamedStatus>&, bool json)>;

// --dir may name a pod's folder, or the pod.json in it.
std::filesystem::path folder_of(const std::string& dir);

// Declares --dir for a command that works in a pod's own folder. TENURE_DIR stands in for it.
CLI::Option* add_pod_folder(CLI::App& command, std::string& dir, const std::string& help);

// Declares --dir, --server, --token, --ca-file, --cert-file and --key-file.
void add_context_flags(CLI::App& command, Context& context);

// Takes TENURE_DIR if no flag has named a pod, and TENURE_TOKEN if no flag or folder gives a token.
Context with_environment(Context given);
// Fills in, from a pod.json and the admin token beside it, whatever the context leaves open.
Result<Context> completed(Context context);

// Checks a context, and reads the files that it names.
Result<client::Options> options_for(const Context& context);

// Declares the flags that choose a pod, and --json. Returns a command that runs `run` on that pod.
// If it is named by the folder that `tenure init` or `restore` wrote, servers that wait begin
// first.
Command::Run on_pod(CLI::App& command, std::function<Exit(Target)> run);
// The same without that step.
Command::Run on_pod_as_it_is(CLI::App& command, std::function<Exit(Target)> run);
// The same for a command that runs for long. It may turn to any server, and not only those named.
Command::Run on_whole_pod(CLI::App& command, std::function<Exit(Target)> run);
// The same for a command that changes a pod. It first names the pod, on standard error.
Command::Run on_named_pod(CLI::App& command, std::function<Exit(Target)> run);
// The same, with a flag --all that gives `run_on_all` the status of every context's pod instead.
Command::Run on_one_or_all(CLI::App& command, std::function<Exit(Target)> run, RunOnAll run_on_all);

// Asks for these words, if someone is at a terminal.
bool operator_types(std::string_view words);

}  // namespace tenure::cli
