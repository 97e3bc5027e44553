#include "lab/bench/pod/pod_gauges.h"

#include "fabric/disk/offline.h"
#include "lab/bench/measure/distribution.h"

namespace tenure::bench {

PodGauges::PodGauges(const server::LocalPod& pod) {
  for (ServerId id; id.value < pod.servers().size(); ++id) {
    const server::LocalServer& server = pod.servers()[id.value];
    auto process = fabric::GaugeFile::open(server.process.gauges);
    auto memory = fabric::GaugeFile::open(server.memory.gauges);
    if (process && memory) {
      servers_.push_back({id, std::move(*process), std::move(*memory), server.memory.dir});
    } else {
      all_open_ = tl::unexpected(process ? memory.error() : process.error());
    }
  }
}

std::unique_ptr<PodGauges::Sums> PodGauges::add_up() const {
  auto sums = std::make_unique<Sums>();
  for (const auto& [id, process, memory, memory_dir] : servers_) {
    sums->commit.add(process->commit);
    sums->memory_op.add(process->memory_op);
    sums->message.add(process->message);
    sums->pulse_gap.add(process->pulse_gap);
    sums->ballots += process->count_of(pod::Event::kBallot).get();
    sums->torn_records_seen += process->count_of(pod::Event::kTornRecord).get();
    sums->max_remote_accessors =
        std::max(sums->max_remote_accessors, memory->max_remote_accessors.get());
    sums->permission_changes += memory->permission_changes.get();
    sums->stale_writes_refused += memory->stale_writes_refused.get();
    sums->history_bytes += disk::history_bytes(memory_dir);

    Traffic& traffic = sums->traffic;
    const uint64_t connections = process->links.get() + memory->links.get();
    traffic.messages += process->messages_sent.get() + process->signals_sent.get();
    traffic.memory_requests += process->requests_posted.get();
    traffic.bytes += process->bytes_sent.get() + memory->bytes_sent.get();
    traffic.connections += connections;
    traffic.most_connections = std::max(traffic.most_connections, connections);
  }
  return sums;
}

Counters PodGauges::counters() const {
  const std::unique_ptr<Sums> sums = add_up();
  sums->commit.subtract(before_->commit);
  sums->memory_op.subtract(before_->memory_op);
  sums->message.subtract(before_->message);
  sums->pulse_gap.subtract(before_->pulse_gap);
  sums->traffic.messages -= before_->traffic.messages;
  sums->traffic.memory_requests -= before_->traffic.memory_requests;
  sums->traffic.bytes -= before_->traffic.bytes;
  // History shrinks when a memory is wiped.
  const auto since = [&](uint64_t Sums::*count) {
    return *sums.*count - std::min(*sums.*count, *before_.*count);
  };
  return {.commit_us = distribution_us(sums->commit),
          .memory_op_us = distribution_us(sums->memory_op),
          .message_us = distribution_us(sums->message),
          .pulse_gap_us = distribution_us(sums->pulse_gap),
          .max_remote_accessors = sums->max_remote_accessors,
          .ballots = since(&Sums::ballots),
          .permission_changes = since(&Sums::permission_changes),
          .stale_writes_refused = since(&Sums::stale_writes_refused),
          .torn_records_seen = since(&Sums::torn_records_seen),
          .history_bytes = since(&Sums::history_bytes),
          .traffic = sums->traffic};
}

std::optional<ServerId> PodGauges::leader(GroupId group) const {
  std::optional<ServerId> leader;
  uint64_t highest = 0;
  for (const Server& server : servers_) {
    const uint64_t ballot = server.process->ballots.at(group.value).get();
    if (ballot <= highest) continue;
    highest = ballot;
    leader = server.id;
  }
  return leader;
}

}  // namespace tenure::bench
