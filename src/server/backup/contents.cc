#include "server/backup/contents.h"

#include "pod/layout.h"

namespace tenure::backup {
namespace {

class Examination {
 public:
  explicit Examination(Contents& contents) : contents_(contents) {}

  Result<> operator()(const Opening& opening) {
    return server::PodFile::parse(opening.pod_toml, contents_.path)
        .and_then([&](server::PodFile pod) {
          contents_.pod = std::move(pod);
          return pod::Layout::make(contents_.pod.shape());
        })
        .map([&](pod::Layout layout) { layout_ = std::move(layout); });
  }

  Result<> operator()(const Stretch& stretch) {
    if (stretch.group.value == contents_.groups.size() + 1) TENURE_DISK_TRY(end_group());
    const consensus::LogId log{contents_.pod.id, stretch.group, stretch.forks};
    if (stretch.group.value != contents_.groups.size() || stretch.position < end_ ||
        stretch.group.value >= layout_->groups() || stretch.position.value > memory::kMaxLogBytes ||
        sound_prefix(log, stretch.position, stretch.entries) != stretch.entries.size()) {
      return nonsense();
    }
    if (stretch.position > end_) tail_.clear();
    lost_bytes_ += stretch.position - end_;
    end_ = stretch.position + stretch.entries.size();
    for (ByteView rest = stretch.entries; !rest.empty();) {
      const ByteView entry = rest.substr(0, consensus::claimed_entry_size(rest));
      if (consensus::pop_entry(rest).kind == consensus::EntryKind::kCheckpoint) tail_.clear();
      tail_.append(entry);
    }
    return {};
  }

  Result<> operator()(const Base&) { return nonsense(); }

  Result<> operator()(Closing& closing) {
    TENURE_DISK_TRY(end_group());
    if (contents_.groups.size() != layout_->groups() || !layout_->with(closing.map)) {
      return nonsense();
    }
    contents_.map = std::move(closing.map);
    contents_.taken_at = closing.taken_at;
    contents_.has_archives = closing.has_archives;
    return {};
  }

 private:
  Result<> end_group() {
    ByteView entries = tail_;
    const auto checkpoint =
        entries.empty() ? std::nullopt : parse_checkpoint(consensus::pop_entry(entries));
    const GroupId group(contents_.groups.size());
    ownership::Table table(layout_->first_shards_in(group), layout_->draw_of(group));
    if (!checkpoint || !table.restore(checkpoint->state)) return nonsense();
    while (!entries.empty()) {
      const auto [kind, payload] = consensus::pop_entry(entries);
      if (kind == consensus::EntryKind::kChange && !table.apply(payload)) return nonsense();
    }
    contents_.groups.push_back({std::move(table), checkpoint->index, std::exchange(end_, {}),
                                std::exchange(lost_bytes_, 0)});
    tail_.clear();
    return {};
  }

  Result<> nonsense() const {
    return fail("{} passes its checksums, but makes no sense to this version at group {}",
                contents_.path.string(), contents_.groups.size());
  }

  Contents& contents_;
  std::optional<pod::Layout> layout_;
  // Of the group that is being read.
  Bytes tail_;
  consensus::Position end_;
  uint64_t lost_bytes_ = 0;
};

}  // namespace

Result<Contents> Contents::read(const server::Path& path) {
  Contents contents{path};
  Examination examination(contents);
  return read_parts(path, [&](Part& part) { return std::visit(examination, part); }).map([&] {
    return std::move(contents);
  });
}

}  // namespace tenure::backup
