#include "cli/remote/status_lag.h"

#include <algorithm>

#include "server/diagnosis/diagnosis.h"

namespace tenure::cli {

std::optional<uint64_t> StatusLag::first_epoch_past(const v1::StatusResponse& status,
                                                    std::span<const uint32_t> servers) {
  bool is_any_in_doubt = false;
  for (const auto& server : status.servers()) {
    if (!std::ranges::count(servers, server.id())) continue;
    const auto& heard = server.heard();
    const auto note = [&](bool is_up, int64_t sign_ns, std::set<uint32_t>& fresh) {
      if (witnesses_.is_fresh(heard.witness(), heard.now_ns() * 1ns, sign_ns * 1ns))
        fresh.insert(server.id());
      is_any_in_doubt |= is_up && !fresh.contains(server.id());
    };
    note(server.process_up(), heard.process_ns(), processes_);
    note(server.memory_up(), heard.memory_ns(), memories_);
  }
  if (is_any_in_doubt) return epoch_ = std::nullopt;
  if (!epoch_) epoch_ = current_epoch(status) + 2;
  return epoch_;
}

bool StatusLag::is_past(const v1::StatusResponse& status, std::span<const uint32_t> servers) {
  const std::optional<uint64_t> epoch = first_epoch_past(status, servers);
  return epoch && current_epoch(status) >= *epoch;
}

}  // namespace tenure::cli
