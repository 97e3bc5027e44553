#include "cli/remote/verdicts.h"

#include <algorithm>
#include <future>

namespace tenure::cli {
namespace {

constexpr int kMoreWitnesses = 2;
// They have just been seen up, and the command can do without them.
constexpr Duration kWitnessPatience = 2s;

int64_t end_of(const Verdict& verdict) {
  return verdict.ended_unix_ns() == 0 ? INT64_MAX : verdict.ended_unix_ns();
}

bool is_same_death(const Verdict& one, const Verdict& other) {
  if (one.server() != other.server() || one.run() != other.run() ||
      is_daemons(one) != is_daemons(other))
    return false;
  if (!one.undone() && !other.undone()) return true;
  return one.last_sign_unix_ns() < end_of(other) && other.last_sign_unix_ns() < end_of(one);
}

}  // namespace

Verdicts gather_verdicts(const client::Client& client, const v1::StatusResponse& status) {
  std::vector<std::string> others;
  for (const auto& server : status.servers()) {
    if (server.process_up() && server.id() != status.answered_by()) others.push_back(server.grpc());
  }
  // Far apart, since servers are restarted in order.
  std::vector<std::future<v1::StatusResponse>> witnesses;
  for (size_t i = 1; i <= kMoreWitnesses && !others.empty(); ++i) {
    client::Options options = client.options();
    options.servers = {others[(others.size() - 1) * i / kMoreWitnesses]};
    witnesses.push_back(std::async(std::launch::async, [options] {
      const auto witness = client::Client::open(options);
      if (!witness) return v1::StatusResponse();
      return (*witness)->status(kWitnessPatience).value_or(v1::StatusResponse());
    }));
  }
  Verdicts verdicts;
  merge(verdicts, status);
  for (auto& asked : witnesses) {
    if (const auto witness = asked.get(); witness.pod_id() == status.pod_id())
      merge(verdicts, witness);
  }
  return verdicts;
}

void merge(Verdicts& verdicts, const v1::StatusResponse& witness) {
  const size_t known = verdicts.size();
  for (const Verdict& verdict : witness.verdicts()) {
    const auto before = std::span(verdicts).first(known);
    const auto same = std::ranges::find_if(
        before, [&](const Verdict& old) { return is_same_death(old, verdict); });
    if (same == before.end()) {
      verdicts.push_back(verdict);
    } else if (verdict.unix_ns() < same->unix_ns()) {
      *same = verdict;
    }
  }
  std::ranges::stable_sort(verdicts, {}, &Verdict::unix_ns);
}

// A failover decides the epoch after the one in progress. A seal that is late may act on a verdict
// that came just after its tick.
const Verdict* cause_of_move(const Verdicts& verdicts, const v1::PingResponse& pod, int32_t from,
                             uint64_t epoch) {
  const int64_t epoch_ns = pod.epoch_ms() * int64_t{1'000'000};
  const int64_t tick = pod.genesis_unix_ns() + static_cast<int64_t>(epoch) * epoch_ns;
  const auto cause = std::find_if(verdicts.rbegin(), verdicts.rend(), [&](const Verdict& verdict) {
    return static_cast<int32_t>(verdict.server()) == from && verdict.unix_ns() < tick + epoch_ns &&
           std::max(end_of(verdict), verdict.unix_ns()) > tick - 2 * epoch_ns;
  });
  return cause == verdicts.rend() ? nullptr : &*cause;
}

}  // namespace tenure::cli
