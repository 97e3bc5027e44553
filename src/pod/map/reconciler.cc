#include "pod/map/reconciler.h"

#include "base/check.h"
#include "pod/map/changes.h"

#include "pod/record_format.h"

namespace tenure::pod {
namespace {

constexpr size_t kMostChangesWaiting = 64;

}  // namespace

Accepted Reconciler::change(ChangeCall call, std::function<void(Changed)> done) {
  if (log_.waiting() + looking_ >= kMostChangesWaiting) return overloaded("changes");
  if (auto* upgrade = std::get_if<Upgrade>(&call.change)) {
    for (ServerId id; id.value < context_.layout.servers(); ++id) {
      const Report& report = membership_.report_of(id);
      const bool is_alike =
          report.health == Health::kAlive && report.sign.newest_format == kNewestFormat;
      if (!is_alike && !context_.layout.is_removed(id)) upgrade->unlike.push_back(id);
    }
  }
  PendingChange pending{std::move(call), std::move(done),
                        context_.now() + context_.tuning.patience};
  if (needs_status(pending.call.change)) {
    ++looking_;
    to_look_at_.push_back(std::move(pending));
  } else {
    begin(pending, {});
  }
  return {};
}

// A group that is just changing its leader is no reason to refuse, so it is given a while.
void Reconciler::look_at(const PendingChange& pending) {
  const auto seen = [this, pending](PodStatus status) {
    if (context_.now() < pending.judge_by && !std::ranges::all_of(status.groups, is_led)) {
      return to_look_at_.push_back(pending);
    }
    TENURE_CHECK(looking_ > 0);
    --looking_;
    begin(pending, std::move(status));
  };
  const auto* remove = std::get_if<Remove>(&pending.call.change);
  const StatusRequest asked = remove ? StatusRequest{remove->servers} : StatusRequest{};
  if (!splitter_.status(call_ids_.next(), seen, asked)) to_look_at_.push_back(pending);
}

void Reconciler::begin(const PendingChange& pending, PodStatus status) {
  const auto amend = [change = pending.call.change, status = std::move(status)](
                         const Layout& layout, auto) {
    return begin_change(layout, change, status);
  };
  MapLog::MapProposal proposal{amend, pending.done};
  if (pending.call.restart_map) {
    proposal.bar_to_restart = [this, has_word = pending.call.map_is_newest,
                               since = context_.now()] {
      return has_word ? std::string() : roll_caller_.doubt(since);
    };
  }
  log_.propose(std::move(proposal));
}

void Reconciler::beat(bool leads_cell) {
  for (const PendingChange& pending : std::exchange(to_look_at_, {})) look_at(pending);
  const bool is_first = leads_cell && ring_.proxy_for(CellId(0)) == context_.self;
  map_replica_watch_.beat(is_first);
  if (!leads_cell || busy_ || context_.now() < look_after_) return;

  const std::vector<ServerId> lost_spares = map_replica_watch_.take_lost_spares();
  if (lost_spares.empty() && !(context_.layout.is_in_flux() && is_in_charge())) return;
  busy_ = true;
  const auto seen = [=, this](PodStatus status) { carry_on_with(std::move(status), lost_spares); };
  if (!splitter_.status(call_ids_.next(), seen)) busy_ = false;
}

// Two who both think so cost time and nothing else.
bool Reconciler::is_in_charge() const {
  const PodMap& map = context_.layout.map();
  for (CellId cell; cell < context_.home; ++cell) {
    if (!ring_.needs_rescue(cell) && map.stays(*ring_.leader_of(cell))) return false;
  }
  return map.stays(context_.self);
}

void Reconciler::carry_on_with(PodStatus status, std::vector<ServerId> lost_spares) {
  TENURE_CHECK(busy_);
  const auto rest = [this](const Changed& = {}) {
    busy_ = false;
    look_after_ = context_.now() + context_.tuning.timeout;
  };
  const auto amend = [status = std::move(status), lost_spares = std::move(lost_spares),
                      is_in_charge = is_in_charge(), seen = context_.layout.map().version](
                         const Layout& newest, std::span<const ServerId> memories) {
    if (newest.map().version != seen) return newest.map();
    PodMap map = is_in_charge ? carry_on(newest, status, memories) : newest.map();
    replace_map_replicas(map, lost_spares, status, memories);
    return map;
  };
  if (amend(context_.layout, {}) == context_.layout.map()) return rest();
  log_.propose({amend, rest});
}

}  // namespace tenure::pod
