#include "pod/node.h"

#include "base/planted.h"
#include "pod/parts.h"

namespace tenure::pod {

Node::Node(const Layout& layout, const Tuning& tuning, ServerId self, uint64_t seed, Now now,
           Network& network, Observer& observer, Stopwatch stopwatch, Cores cores)
    : parts_(std::make_unique<Parts>(layout, tuning, self, seed, now, network, observer, stopwatch,
                                     cores)) {}

Node::~Node() = default;

void Node::begin_step(Now now) { parts_->begin_step(now); }

Instant Node::end_step() { return parts_->end_step(); }

Pulser& Node::pulser() { return parts_->pulser; }

void Node::note_queue_delay(Duration length) { parts_->admission.note_queue_delay(length); }

void Node::on_message(ServerId from, ByteView message) {
  if (from.value < parts_->layout.servers()) parts_->batcher.receive({from}, message);
}

void Node::on_closed(ServerId process) {
  if (process.value >= layout().servers() || parts_->membership.is_dead(process)) return;
  parts_->memories.refresh_info(process, 0ns);
}

void Node::on_reply(ServerId memory, memory::Reply reply) {
  parts_->memories.on_reply(memory, std::move(reply));
}

Node::Accepted Node::propose(ProposeCall call, Done<Answers> done) {
  return parts_->accept(
      [&](CallId id) { return parts_->splitter.propose(id, call, std::move(done)); });
}

Node::Accepted Node::read(ReadCall call, Done<Answers> done) {
  return parts_->accept(
      [&](CallId id) { return parts_->splitter.read(id, call, std::move(done)); });
}

Node::Accepted Node::get_candidates(GetCandidatesCall call, Done<CandidateSets> done) {
  return parts_->accept([&](CallId id) {
    return parts_->splitter.get_candidates(id, std::move(call), std::move(done));
  });
}

Node::Accepted Node::set_candidates(SetCandidatesCall call, Done<SetAnswers> done) {
  return parts_->accept([&](CallId id) {
    return parts_->watches.admit_change(call).and_then(
        [&] { return parts_->splitter.set_candidates(id, std::move(call), std::move(done)); });
  });
}

Node::Accepted Node::shard(const ShardCall& call, Done<ShardAnswer> done) {
  return parts_->accept(
      [&](CallId id) { return parts_->splitter.shard(id, call, std::move(done)); });
}

Node::Accepted Node::list_shards(const ListShardsCall& call, Done<ShardListing> done) {
  return parts_->accept(
      [&](CallId id) { return parts_->splitter.list_shards(id, call, std::move(done)); });
}

Node::Accepted Node::find_shards(std::span<const uint32_t> shards, Instant deadline,
                                 std::function<void()> done) {
  return parts_->accept([&](CallId id) {
    return parts_->splitter.find_shards(id, shards, deadline, std::move(done));
  });
}

Node::Accepted Node::rebalance(RebalanceCall call, Done<Imbalance> done) {
  return parts_->accept(
      [&](CallId id) { return parts_->splitter.rebalance(id, call, std::move(done)); });
}

Node::Accepted Node::status(Done<PodStatus> done) {
  return shared_status([done = std::move(done)](const auto& status) { done(*status); });
}

Node::Accepted Node::shared_status(Done<std::shared_ptr<const PodStatus>> done) {
  return parts_->accept([&](CallId id) { return parts_->shared_status.take(id, std::move(done)); });
}

Node::Accepted Node::recover(RecoverCall call, Done<Recovery> done) {
  parts_->stay_awake();
  return parts_->accept(
      [&](CallId id) { return parts_->recovery_gate.recover(id, call, std::move(done)); });
}

Node::Accepted Node::vouch(VouchCall call, Done<std::vector<GroupId>> done) {
  parts_->stay_awake();
  return parts_->accept([&](CallId id) {
    auto accepted = parts_->splitter.vouch(id, call, std::move(done));
    if (accepted) parts_->map_log.vouch_for(call.memories);
    return accepted;
  });
}

Node::Accepted Node::read_log(LogCall call, Done<std::optional<LogPiece>> done) {
  return parts_->accept(
      [&](CallId id) { return parts_->splitter.read_log(id, call, std::move(done)); });
}

Node::Accepted Node::change(ChangeCall call, Done<Changed> done) {
  parts_->stay_awake();
  return parts_->accept(
      [&](CallId id) { return parts_->reconciler.change(id, std::move(call), std::move(done)); });
}

Node::Accepted Node::watch(WatchCall call, WatchSink sink) {
  return parts_->accept(
      [&](CallId id) { return parts_->watches.begin(id, call, std::move(sink)); });
}

Node::Accepted Node::follow(FollowCall call, WatchSink sink) {
  return parts_->accept(
      [&](CallId id) { return parts_->watches.begin(id, call, std::move(sink)); });
}

void Node::confirm(Rejection rejection, Done<Rejection> done) {
  if (rejection.kind != Rejection::Kind::kBeyondMap) return done(std::move(rejection));
  parts_->stay_awake();
  parts_->map_check.confirm([message = rejection.message,
                             done = std::move(done)](MapCheck::Outcome outcome) {
    if (outcome == MapCheck::Outcome::kNewest) return done({Rejection::Kind::kInvalid, message});
    done({Rejection::Kind::kBeyondMap,
          fmt::format("this server cannot confirm that its pod map is the newest, so try another. "
                      "By that map, {}",
                      message)});
  });
}

tl::expected<void, Rejection> Node::keep_alive(const KeepAliveCall& call) {
  const DaemonRun run{DaemonRun::Call::kKeepAlive, call.life};
  const bool is_first_call = parts_->runs.age_on_list(run) == DaemonRuns::Age::kNew;
  auto taken = parts_->daemons.take(call);
  if (is_first_call) parts_->watches.end_run_if_replaced();
  return taken;
}

void Node::note_daemon_silence() { parts_->daemons.note_silence(); }

void Node::listen_for_releases(std::function<void(const ReleaseAsk&)> listener) {
  parts_->releases.listen(std::move(listener));
}

void Node::release(uint32_t shard, Epoch token) { parts_->releases.release({{{shard, token}}}); }

Node::Accepted Node::serve(const ServeCall& call, ServeSink sink) {
  return parts_->accept(
      [&](CallId id) { return parts_->daemon_stream.open(id, call, std::move(sink)); });
}

void Node::take(CallId stream, ServeRequest request) {
  parts_->daemon_stream.take(stream, std::move(request));
}

void Node::recall_runs(std::vector<DaemonRun> runs) {
  if (!planted(Bug::kForgetRuns)) parts_->runs.recall(std::move(runs));
}

void Node::recall_waits(ByteView waits) { parts_->wait_keeper.recall(waits); }

void Node::recall_watermarks(ByteView watermarks, const std::map<GroupId, Epoch>& reaches) {
  parts_->watermarks.recall(watermarks, reaches);
}

void Node::resume(CallId watch) {
  parts_->watches.resume(watch);
  parts_->daemon_stream.resume(watch);
}

void Node::cancel(CallId call) {
  parts_->splitter.cancel(call);
  parts_->shared_status.cancel(call);
  parts_->watches.cancel(call);
  parts_->daemon_stream.cancel(call);
  parts_->recovery_gate.cancel(call);
  parts_->reconciler.cancel(call);
}

bool Node::ready() const { return !parts_->home.is_blind(); }

const Layout& Node::layout() const { return parts_->layout; }

Readiness Node::readiness() const {
  Readiness readiness{.ready = ready(),
                      .time = parts_->clock.time(),
                      .uptime = parts_->clock.uptime(),
                      .ahead = parts_->feeds.lags().ahead(),
                      .behind = parts_->feeds.lags().behind(),
                      .unserved = unserved()};
  for (const GroupId group : layout().groups_in(parts_->context.home)) {
    const std::optional<ServerId> leader = parts_->routes.leader_of(group);
    const bool can_mail = ready() && parts_->batcher.can_mail_to(parts_->context.home);
    if (leader && (can_mail || !parts_->prober.ignores(*leader)))
      readiness.near_groups.push_back(group);
  }
  for (const auto& [cell, rescued_cell] : parts_->rescue.rescued_cells()) {
    if (rescued_cell.cell_state->is_blind()) continue;
    for (const auto& group_state : rescued_cell.cell_state->group_states()) {
      if (group_state->claim()) readiness.rescued_groups.push_back(group_state->group());
    }
  }
  return readiness;
}

Unserved Node::unserved() const { return parts_->daemon_stream.unserved(); }

ServerStatus Node::own_status() const {
  const std::vector<ServerStatus> cell = parts_->home.server_statuses();
  const auto own = std::ranges::find(cell, parts_->context.self, &ServerStatus::id);
  return own == cell.end() ? ServerStatus{parts_->context.self} : *own;
}

bool Node::is_waited_for() const {
  const bool judges = parts_->home.monitor().as_of() && !parts_->home.board().is_calm();
  return judges || parts_->leads() || parts_->fanout_cache.has_subscribers();
}

const VerdictLog& Node::verdicts() const { return parts_->membership.verdicts(); }

uint32_t Node::incarnation() const { return parts_->context.incarnation; }

std::optional<MapStatus> Node::map_status() const { return parts_->reconciler.map_status(); }

std::vector<GroupStatus> Node::led_groups(bool counts_primaries) const {
  return parts_->statuses_where(&GroupState::claim, counts_primaries);
}

std::vector<GroupStatus> Node::refusing_groups() const {
  return parts_->statuses_where(&GroupState::is_refusing);
}

}  // namespace tenure::pod
