#include "pod/liveness/news.h"

namespace tenure::pod {

uint64_t News::publish() {
  const uint64_t version = membership_.version() + routes_.version();
  if (std::exchange(version_seen_, version) == version) return edition_;
  reports_.resize(layout_.servers());
  joined_in_.resize(layout_.servers());
  routes_published_.resize(layout_.groups());
  const uint64_t next = edition_ + 1;
  for (ServerId id; id.value < reports_.size(); ++id) {
    const Report& last = reports_[id.value].item;
    if (!membership_.has_news_beyond(id, last)) continue;
    if (is_death(last.health) || last.sign.incarnation != membership_.incarnation_of(id)) {
      joined_in_[id.value] = next;
    }
    reports_[id.value] = {membership_.report_of(id), edition_ = next};
  }
  for (GroupId id; id.value < routes_published_.size(); ++id) {
    const Route& route = routes_.of(id);
    const Route& last = routes_published_[id.value].item;
    if (route.version == last.version && route.ballot == last.ballot) continue;
    routes_published_[id.value] = {route, edition_ = next};
  }
  return edition_;
}

Signal News::since(uint64_t edition) const {
  Signal signal;
  if (edition >= edition_) return signal;
  for (ServerId id; id.value < reports_.size(); ++id) {
    if (reports_[id.value].edition > edition) signal.reports.push_back(membership_.report_of(id));
  }
  for (GroupId id; id.value < routes_published_.size(); ++id) {
    if (routes_published_[id.value].edition > edition) signal.routes.push_back(routes_.of(id));
  }
  return signal;
}

}  // namespace tenure::pod
