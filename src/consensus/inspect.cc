#include "consensus/inspect.h"

#include <algorithm>
#include <memory>

#include "base/check.h"
#include "base/planted.h"

namespace tenure::consensus {
namespace {

using memory::Region;

// Holds nearly any head, and a calm record whole. A takeover reads this much some 20 times a group.
constexpr uint32_t kFirstReadBytes = 1024;
// A head grows by some 15 bytes with each recovery.
constexpr uint32_t kLongestHeadBytes = 1 << 20;

class Inspection : public std::enable_shared_from_this<Inspection> {
 public:
  Inspection(const Settings& settings, ServerId memory, ReadFunction read,
             std::function<void(std::optional<Finding>)> done, Records which)
      : settings_(settings), read_(std::move(read)), done_(std::move(done)), which_(which) {
    finding_.memory = memory;
  }

  void start() {
    if (which_ == Records::kAll) read(Region::kInfo, memory::kInfoBytes);
    for (const Region region : {Region::kBuffer0, Region::kBuffer1}) read(region, kFirstReadBytes);
    // Afterwards, so that it covers all that the buffers have shown.
    if (which_ == Records::kAcknowledged) read(Region::kInfo, memory::kInfoBytes);
  }

 private:
  struct Buffer {
    Region region;
    Bytes bytes;
    BufferHead head;
    bool read_whole = false;
  };

  void read(Region region, uint32_t length) {
    ++awaited_;
    read_(settings_.address(region), length, [=, self = shared_from_this()](Answer& answer) {
      self->take(region, length, answer);
      if (--self->awaited_ == 0) self->conclude();
    });
  }

  void take(Region region, uint32_t asked_for, Answer& answer) {
    failed_ |= !answer.ok() || answer.incarnation != incarnation_.value_or(answer.incarnation);
    incarnation_ = answer.incarnation;
    if (region == Region::kInfo) {
      auto info = memory::parse_info(answer.data);
      failed_ |= !info || info->incarnation != answer.incarnation;
      if (info) finding_.info = std::move(*info);
      return;
    }
    finding_.highest_key = std::max(finding_.highest_key, answer.highest_key);
    const bool again = std::erase_if(buffers_, [&](auto& old) { return old.region == region; }) > 0;
    if (auto head = parse_buffer_head(settings_.pod, settings_.group, answer.data)) {
      buffers_.push_back({region, std::move(answer.data), std::move(*head), again});
    } else if (const uint64_t claimed = claimed_entry_size(answer.data);
               asked_for == kFirstReadBytes && claimed > asked_for &&
               claimed <= kLongestHeadBytes) {
      read(region, claimed);
    } else {
      finding_.torn |= answer.data.find_first_not_of('\0') != Bytes::npos;
    }
  }

  // False if that leaves it unknown what the memory has acknowledged.
  bool drop_unsynced() {
    const auto& unsynced = finding_.info.unsynced;
    if (!unsynced) return false;
    const size_t dropped = std::erase_if(buffers_, [&](const Buffer& buffer) {
      const memory::Buffer name{settings_.address(buffer.region).space, buffer.region};
      return std::ranges::count(*unsynced, name) > 0;
    });
    return dropped < 2;
  }

  // Only the newer record matters, so the rest of the older is read only if that one is torn.
  void conclude() {
    TENURE_CHECK(awaited_ == 0 && buffers_.size() <= 2);
    if (failed_ || (which_ == Records::kAcknowledged && !drop_unsynced()))
      return done_(std::nullopt);
    std::sort(buffers_.begin(), buffers_.end(), [](const Buffer& a, const Buffer& b) {
      return outranks(b.head.accepted, a.head.accepted);
    });
    if (planted(Bug::kDropAccepted) && buffers_.size() == 2 &&
        proposer_of(buffers_.back().head.accepted.ballot) == settings_.self) {
      buffers_.pop_back();
    }
    for (; !buffers_.empty(); buffers_.pop_back()) {
      const Buffer& buffer = buffers_.back();
      const uint64_t size = buffer.head.buffer_size();
      if (size > buffer.bytes.size() && size <= memory::kMaxOpBytes && !buffer.read_whole) {
        return read(buffer.region, size);
      }
      finding_.newest = parse_buffer(settings_.pod, settings_.group, buffer.bytes);
      finding_.spare = other_buffer(buffer.region);
      if (finding_.newest) break;
      finding_.torn = true;
    }
    done_(std::move(finding_));
  }

  const Settings& settings_;
  ReadFunction read_;
  std::function<void(std::optional<Finding>)> done_;
  Records which_;
  Finding finding_;
  std::vector<Buffer> buffers_;
  std::optional<Incarnation> incarnation_;
  int awaited_ = 0;
  bool failed_ = false;
};

}  // namespace

bool Finding::descends_from(Incarnation incarnation) const {
  return is_or_succeeds(info, incarnation);
}

Region other_buffer(Region buffer) {
  return buffer == Region::kBuffer0 ? Region::kBuffer1 : Region::kBuffer0;
}

void inspect(const Settings& settings, ServerId memory, ReadFunction read,
             std::function<void(std::optional<Finding>)> done, Records which) {
  std::make_shared<Inspection>(settings, memory, std::move(read), std::move(done), which)->start();
}

}  // namespace tenure::consensus
