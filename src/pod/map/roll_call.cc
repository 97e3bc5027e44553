#include "pod/map/roll_call.h"

#include <algorithm>

namespace tenure::pod {
namespace {

void send_or_signal(const Path& path, const Item& item, bool is_signal, Batcher& batcher) {
  is_signal ? batcher.signal(path.to, encode(item)) : batcher.send(path, encode(item));
}

}  // namespace

void RollCall::note(const PodStatus& status) {
  for (const ServerStatus& server : status.servers) {
    const ServerStatus::Hearing& heard = server.heard;
    if (heard.witness == 0) continue;
    if (witnesses_.is_fresh(heard.witness, heard.now, heard.process)) processes_.insert(server.id);
    if (witnesses_.is_fresh(heard.witness, heard.now, heard.memory)) memories_.insert(server.id);
  }
}

// Signals spare a large pod a connection to every process, but they may be blocked.
void RollCall::ask_daemons(uint64_t id, const PodStatus& status,
                           std::span<const ServerId> uncounted, const Context& context,
                           const Membership& membership, Batcher& batcher) {
  id_ = id;
  for (const ServerStatus& server : status.servers) {
    const bool has_keepalive = context.tuning.keepalive;
    const ownership::RunName run = server.id.value < context.layout.servers()
                                       ? membership.report_of(server.id).sign.daemon.run
                                       : ownership::kNoRun;
    // It may have been asked before it was drained, and could now never be heard.
    if (std::ranges::count(uncounted, server.id) > 0 ||
        (!has_keepalive && (!ownership::is_on_serve(run) || !context.layout.shape().keeps_sets))) {
      daemons_.erase(server.id);
      continue;
    }
    Daemon& daemon = daemons_.try_emplace(server.id, Daemon{context.now()}).first->second;
    daemon.seems_to_run =
        has_keepalive ? server.daemon && server.daemon->is_calling() : server.process_up;
    daemon.is_on_time = has_keepalive
                            ? server.daemon && server.daemon->state == DaemonSign::State::kOnTime
                            : server.process_up;
    if ((daemon.is_heard && daemon.run == run) || !daemon.seems_to_run) continue;
    daemon.needs_connection |=
        server.id == context.self ||
        (!daemon.has_answer && context.now() > daemon.first_asked + context.pace.timeout);
    const DaemonQuery query{id, !daemon.needs_connection};
    send_or_signal({server.id}, query, query.is_signal, batcher);
  }
}

void answer(const DaemonQuery& query, const Path& from, const DaemonMonitor& daemons,
            const Context& context, Batcher& batcher) {
  const DaemonHearing hearing{query.id, context.incarnation, context.now().time_since_epoch(),
                              daemons.last_call().time_since_epoch(), daemons.present_run()};
  send_or_signal(from, hearing, query.is_signal, batcher);
}

void RollCall::note(ServerId server, const DaemonHearing& hearing) {
  const auto daemon = daemons_.find(server);
  if (hearing.id != id_ || daemon == daemons_.end()) return;
  daemon->second.has_answer = true;
  daemon->second.run = hearing.run;
  daemon->second.is_heard |= witnesses_.is_fresh(hearing.witness, hearing.now, hearing.daemon);
}

bool RollCall::lacks_daemon_of(ServerId server) const {
  const auto daemon = daemons_.find(server);
  return daemon != daemons_.end() && !daemon->second.is_heard;
}

bool RollCall::awaits_any(const PodStatus& status, const Membership& membership) const {
  return std::ranges::any_of(status.servers, [&](const ServerStatus& server) {
    const bool may_run =
        server.heard.witness == 0 ? !membership.is_dead(server.id) : server.process_up;
    return (may_run && !processes_.contains(server.id)) ||
           (server.memory_works() && !memories_.contains(server.id)) ||
           (lacks_daemon_of(server.id) && daemons_.at(server.id).seems_to_run);
  });
}

std::vector<ServerId> RollCall::daemons_yet_to_call(const PodStatus& status) const {
  std::vector<ServerId> awaited;
  for (const ServerStatus& server : status.servers) {
    if (lacks_daemon_of(server.id) && daemons_.at(server.id).has_answer &&
        daemons_.at(server.id).is_on_time) {
      awaited.push_back(server.id);
    }
  }
  return awaited;
}

std::vector<ServerId> RollCall::unheard_copies(size_t servers) const {
  std::vector<ServerId> unheard;
  for (ServerId id; id.value < servers; ++id) {
    if (!processes_.contains(id) || lacks_daemon_of(id)) unheard.push_back(id);
  }
  return unheard;
}

std::vector<ownership::RunName> RollCall::runs(size_t servers) const {
  std::vector<ownership::RunName> runs;
  for (const auto& [id, daemon] : daemons_) {
    if (!ownership::is_on_serve(daemon.run) || id.value >= servers) continue;
    runs.resize(servers);
    runs[id.value] = daemon.run;
  }
  return runs;
}

bool lacks_answers(const PodStatus& status, const Layout& layout, const Membership& membership) {
  const auto seems_up = [&](ServerId id) {
    return !layout.is_removed(id) && !membership.is_dead(id);
  };
  const auto is_unreported = [&](const ServerStatus& server) {
    return server.heard.witness == 0 && seems_up(server.id);
  };
  return std::ranges::any_of(status.servers, is_unreported) ||
         std::ranges::any_of(status.unanswered, [&](GroupId group) {
           return std::ranges::any_of(layout.servers_in(layout.cell_of(group)), seems_up);
         });
}

bool lacks_answers(const consensus::Health& map_log, const PodStatus& status) {
  return std::ranges::any_of(map_log.memories, [&](ServerId id) {
    return id.value < status.servers.size() && status.servers[id.value].memory_works() &&
           std::ranges::count(map_log.filled, id) == 0;
  });
}

}  // namespace tenure::pod
