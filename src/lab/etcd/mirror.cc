#include "lab/etcd/mirror.h"

namespace tenure::etcd {

Mirror::Mirror(const Plan& plan, std::function<void()> on_seal)
    : plan_(plan), on_seal_(std::move(on_seal)) {
  for (ServerId server; plan.has_member(server); ++server) {
    Member& member = *members_.emplace_back(std::make_unique<Member>(plan, server));
    followers_.emplace_back([this, &member](std::stop_token stop) {
      member.follow(
          stop, [this] { return revision(); }, [this](Seal seal) { add(std::move(seal)); });
    });
  }
}

std::shared_ptr<const Seal> Mirror::seal(size_t index) const {
  const std::scoped_lock lock(mutex_);
  return index < seals_.size() ? seals_[index] : nullptr;
}

std::shared_ptr<const Seal> Mirror::await_seal(size_t index, std::stop_token stop) const {
  std::unique_lock lock(mutex_);
  grown_.wait(lock, stop, [&] { return index < seals_.size(); });
  return stop.stop_requested() ? nullptr : seals_[index];
}

std::optional<ServerId> Mirror::controller() const {
  const std::scoped_lock lock(mutex_);
  if (seals_.empty()) return std::nullopt;
  return seals_.back()->controller;
}

std::optional<int64_t> Mirror::ask_newest_revision() {
  Member& member = *members_[failures_ % members_.size()];
  const auto newest = member.newest_revision(plan_.election_timeout);
  if (!newest) ++failures_;
  return newest;
}

int64_t Mirror::revision() const {
  const std::scoped_lock lock(mutex_);
  return seals_.empty() ? 0 : seals_.back()->revision;
}

void Mirror::add(Seal seal) {
  {
    // Each watch has no gap since a revision that was here already, so a later seal is the next.
    const std::scoped_lock lock(mutex_);
    if (!seals_.empty() && seal.revision <= seals_.back()->revision) return;
    seals_.push_back(std::make_shared<const Seal>(std::move(seal)));
  }
  grown_.notify_all();
  on_seal_();
}

}  // namespace tenure::etcd
