#pragma once

#include "pod/layout.h"

namespace tenure::pod {

// What a process does before it makes its Node. It may run only in a generation that the pod has
// decided, and that names its own protocol. Until it knows of one, it writes nothing, and only
// reads the keys of the notices in its cell. It needs no map for that, which it might not be able
// to read.
class ReleaseWait {
 public:
  // `handed_on` is what its last run found before it made way, or else 0.
  ReleaseWait(const Layout& layout, ServerId self, uint16_t own_protocol, Generation handed_on)
      : formatted_with_(layout.shape().protocol),
        first_format_(layout.shape().format),
        maps_format_(layout.map().format),
        own_protocol_(own_protocol),
        generation_(std::max(layout.map().last_switch.generation, handed_on)) {
    if (self.value >= layout.servers()) return;
    std::ranges::copy(layout.servers_in(layout.cell_of(self)), std::back_inserter(memories_));
  }

  bool is_over() const { return pods_protocol() == own_protocol_; }
  // The newest that it knows of. If the pod has gone further, the Node finds out.
  Generation generation() const { return generation_; }
  uint16_t pods_protocol() const { return protocol_of(generation_, formatted_with_); }
  // On an operator's word, when the pod's release cannot decide: ends the wait with a generation of
  // its own, which shuts that release out as a switch would. False unless the formats are the same.
  // If a newer format has come unseen, its generation is the higher, and the Node makes way.
  bool take_back(uint32_t own_format) {
    if (format_of(generation_, first_format_) != own_format) return false;
    generation_ = generation_after(generation_, own_protocol_, own_format);
    return true;
  }
  // Likewise for a pod of an earlier release that has stopped, and so can decide no switch. False
  // unless the pod's release is an earlier one.
  bool upgrade(uint32_t own_format) {
    if (pods_protocol() >= own_protocol_) return false;
    generation_ = generation_after(generation_, own_protocol_, own_format);
    return true;
  }
  // Whether no release that can switch has left a mark on the pod. The only way to upgrade such a
  // pod is to stop it and to start the later release, so that start is the operator's word.
  bool is_from_before_switches() const {
    return generation_ == Generation() && maps_format_ < kFirstFormatWithSwitches;
  }

  // It posts that request to each of these, once in a timeout.
  std::span<const ServerId> memories() const { return memories_; }
  static memory::Request request() {
    const memory::Read read{{kNoticeSpace, memory::Region::kBuffer0}, 1};
    return {{{{}, memory::Attach{}}, {{}, memory::Reconnect{}}, {{}, read}}, memory::Lane::kBoard};
  }
  void on_reply(const memory::Reply& reply) {
    for (const memory::Completion& completion : reply.completions)
      generation_ = std::max(generation_, Generation(completion.highest_key.generation));
  }

 private:
  uint16_t formatted_with_;
  uint32_t first_format_;
  uint32_t maps_format_;
  uint16_t own_protocol_;
  Generation generation_;
  std::vector<ServerId> memories_;
};

}  // namespace tenure::pod
