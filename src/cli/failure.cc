#include "cli/failure.h"

#include <absl/strings/match.h>

#include "cli/remote/output.h"

namespace tenure::cli {
namespace {

struct FailedCall {
  grpc::StatusCode code;
  std::string explanation;
};

Context aimed_at;
std::optional<FailedCall> last_failed_call;

// The library tells a failure of TLS from any other failure to connect only by its words.
std::string advice_on_connection(const std::string& trouble, const Context& pod) {
  if (absl::StrContains(trouble, "handshake failed")) {
    return fmt::format(
        ". --ca-file, which is {}, must be this pod's ca.pem, with the addresses in its pod.json; "
        "a "
        "pod without TLS takes none",
        pod.ca_file);
  }
  if (absl::StrContains(trouble, "closed the connection") ||
      absl::StrContains(trouble, "reset by peer") || absl::StrContains(trouble, "read failed")) {
    return fmt::format(
        ". If the pod has TLS, give its ca.pem as --ca-file; {} must be current, and from an "
        "authority that it trusts",
        pod.cert_file.empty() ? "a --cert-file" : pod.cert_file);
  }
  return pod.servers_from.empty() ? "" : fmt::format(" (the pod of {})", pod.servers_from);
}

std::string why_shut_out(const Context& pod) {
  if (!pod.token.empty()) return fmt::format("the token in {} is not this pod's", pod.token_from);
  if (pod.cert_file.empty()) return "the token is missing";
  return fmt::format("the name in {} has no role in the pod's secrets.toml", pod.cert_file);
}

}  // namespace

std::string explain(const grpc::Status& status, const Context& pod) {
  std::string message = status.error_message();
  switch (status.error_code()) {
    case grpc::UNAUTHENTICATED:
      return why_shut_out(pod) + "; give a token from its pod.json with --token or TENURE_TOKEN";
    case grpc::PERMISSION_DENIED: {
      // A storage daemon on another machine is refused whatever its token.
      if (!absl::StrContains(message, "token")) return message;
      const std::string shown =
          pod.token.empty() ? pod.cert_file : fmt::format("the token in {}", pod.token_from);
      return fmt::format(
          "{}, and {} has a lesser role (give one with --token; `tenure init` left the admin token "
          "in admin.token)",
          message, shown);
    }
    case grpc::UNIMPLEMENTED:
      return message +
             ": the pod may run an earlier release than this command. Use that release's `tenure`, "
             "or see `tenure upgrade --check`";
    case grpc::UNAVAILABLE:
    case grpc::DEADLINE_EXCEEDED:
      return message + advice_on_connection(message, pod);
    default:
      return message;
  }
}

void explain_calls_by(const Context& pod) { aimed_at = pod; }

std::string explain(const grpc::Status& status) {
  return last_failed_call.emplace(FailedCall{status.error_code(), explain(status, aimed_at)})
      .explanation;
}

Exit complain(const grpc::Status& status) {
  const bool is_bad_input = status.error_code() == grpc::INVALID_ARGUMENT;
  return complain(is_bad_input ? Exit::kBadInput : Exit::kFailed, explain(status));
}

void print_failure_as_json(Exit exit) {
  Json failure = {{"error", last_complaint()}, {"exit_code", static_cast<int>(exit)}};
  // The command may have gone on after a call that failed, and have ended for another reason.
  if (last_failed_call && absl::StrContains(last_complaint(), last_failed_call->explanation)) {
    const grpc::StatusCode code = last_failed_call->code;
    fmt::print(stderr, "{{\"grpc_code\":{}}}\n", static_cast<int>(code));
    if (code == grpc::UNAVAILABLE || code == grpc::DEADLINE_EXCEEDED) return;
    failure["grpc_code"] = code;
  }
  if (!has_printed_json()) print_json(failure);
}

}  // namespace tenure::cli
