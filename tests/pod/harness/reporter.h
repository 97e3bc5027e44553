#pragma once

#include <map>
#include <set>

#include "memory/verbs.h"
#include "ownership/table.h"
#include "pod/harness/transcript.h"
#include "pod/health.h"
#include "pod/layout.h"
#include "pod/world.h"

namespace tenure::pod::script {

template <typename Ids>
std::string ranges_of_ids(const Ids& ids) {
  Numbers numbers;
  for (const auto id : ids) numbers.insert(id.value);
  return ranges_of(numbers);
}

// Puts into the transcript what matters of all that a pod does: verdicts, takeovers, records that
// change something, new maps, and the use of a place or of the mail. It sees only what a process
// shows to its Observer, and what arrives at the memories.
class Reporter {
 public:
  // These come and go in many a fault, as timing has it, so a script asks for them.
  struct Shown {
    bool mail = false;
    bool places = false;
  };

  Reporter(Transcript& transcript, const Layout& layout, Shown shown)
      : transcript_(transcript), layout_(layout), shown_(shown) {}

  // By the newest map that any process has.
  const Layout& layout() const { return layout_; }

  void on_event(ServerId process, Event event, GroupId group, std::string_view detail);
  void on_verdict(const Report& verdict);
  void on_death_news(const Death& death);
  void on_map(const Layout& layout);
  void on_request(ServerId process, ServerId memory, const memory::Request& request);
  void on_exit(ServerId process);

 private:
  void on_write(ServerId process, const memory::Write& write);
  void on_decided(ServerId process, GroupId group);
  void report(GroupId group, const ownership::Change& change);
  void report(const std::string& line, GroupId group,
              std::span<const ownership::Assignment> values);

  Transcript& transcript_;
  Layout layout_;
  const Shown shown_;
  std::map<ServerId, uint32_t> found_dead_;                    // The incarnation of each.
  std::map<std::pair<ServerId, GroupId>, Bytes> last_posted_;  // Entries, by their proposers.
  std::map<GroupId, Bytes> last_decided_;
  std::map<GroupId, ownership::Table> tables_;
  std::set<std::pair<ServerId, GroupId>> leading_;
  std::set<std::pair<ServerId, ServerId>> outsiders_;  // With the memories where they have places.
};

}  // namespace tenure::pod::script
