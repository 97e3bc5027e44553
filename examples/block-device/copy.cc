#include "copy.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "asking.h"
#include "packing.h"

namespace block {
namespace {

// The primary's daemon has checked the rest of the ticket, and cannot know the token beforehand.
bool is_stale(const Header& request, uint64_t token) {
  return request.has_ticket() && request.ticket.token != token;
}

// Empty: the request is to change nothing. A try may turn up at any time, also after later writes
// of its own connection, or under another writer.
std::optional<Writer> writer_after(const Header& request, const Writer& present, uint64_t token) {
  if (is_stale(request, token)) return std::nullopt;
  if (request.kind == Kind::kWrite && request.writer == present) {
    return present.after_write_by(request.connection);
  }
  // Only the key counts, so that a writer which never pauses cannot keep a preempt out.
  if (request.kind == Kind::kPreempt && request.writer.key == present.key) {
    return present.after_preempt(request.new_key);
  }
  return std::nullopt;
}

void set_stamp(Label& label, const tenure_stamp& stamp) {
  label.version = {.epoch = stamp.token, .writes = stamp.write_count, .set = stamp.version};
  label.write_token = stamp.write_token;
}

}  // namespace

Copy::Copy(const Config& config, const Volume& volume, const std::filesystem::path& folder)
    : config_(config),
      volume_(volume),
      path_(folder / volume.file_name()),
      new_path_(folder / (volume.file_name() + ".new")),
      file_(VolumeFile::open(path_)) {
  std::filesystem::remove(new_path_);
  if (!file_) return;
  const Label label = file_->read_label();
  if (label.version.epoch == 0) return;
  is_short_ = file_->bytes() < volume.bytes;
  if (is_short_) {
    spdlog::warn(
        "{} is shorter than its volume, so it counts as blank. Put the whole one back, or extend "
        "it "
        "with `truncate` if you have raised `bytes`. Then start this daemon again",
        path_.string());
    return;
  }
  label_ = label;
  // An operator who gives an older shard's file this volume's name wants its data.
  label_.version.epoch = std::max(label.version.epoch, volume.born);
}

tenure_stamp Copy::stamp() const {
  return {label_.version.epoch, label_.version.set, label_.write_token, label_.version.writes};
}

Copy::Result Copy::carry_out(const tenure_action& job) {
  const std::string_view data(job.data, job.size);
  if (job.kind == TENURE_DO_APPLY_PIECE) return {apply_piece(job)};
  if (job.kind == TENURE_DO_WRITE && !job.has_stamp) {
    write_while_filled(data);
    return {};
  }
  give_up_fill();
  if (job.may_lack_writes) label_.note_fork(job.stamp.token);
  if (job.kind == TENURE_DO_WRITE) return {write(job.stamp, data)};
  if (job.kind == TENURE_DO_READ) return {read(data)};
  if (job.kind == TENURE_DO_READ_PIECE) {
    auto piece = read_piece(file(), {label_, file().bytes(), inherited_, history_}, data);
    return {std::move(piece.data), piece.is_last};
  }
  if (job.kind == TENURE_DO_ERASE) {
    job.stamp.token == 0 ? erase(job.server) : begin_empty(job.stamp);
  } else {
    take_stamp(job.stamp);
    store_label();
  }
  return {};
}

// A crash may keep any part of this write, which nobody has been told is done.
std::string Copy::write(const tenure_stamp& stamp, std::string_view data) {
  const auto request = take<Header>(data);
  const uint64_t token = stamp.write_token & TENURE_WRITE_TOKEN_BITS;
  const std::optional<Writer> next = writer_after(request, label_.writer, token);
  if (!next) data = {};
  take_stamp(stamp);
  label_.writer = next.value_or(label_.writer);
  label_.unanswered = request.unanswered;
  may_be_noted_ |= request.follows_opening != 0;
  if (!data.empty() && std::exchange(may_be_noted_, false)) store_label();
  file().write(request.offset, data);
  store_label();

  history_.push_back({token, stamp.write_count, {request.offset, data.size()}});
  if (history_.size() > kLongestHistory) history_.pop_front();
  if (next) return reply(Kind::kDone);
  if (is_stale(request, token)) return reply(Kind::kStale);
  // Only the primary's result is used, and its daemon has seen that its own file is long enough.
  if (request.offset + request.length > file().bytes()) return {};
  return reply(Kind::kOtherWriter, file().read(request.offset, request.length));
}

// The last piece syncs it.
void Copy::write_while_filled(std::string_view data) {
  const auto request = take<Header>(data);
  Filling& filling = filling_.value();  // NOLINT(bugprone-unchecked-optional-access)
  if (const std::optional<Writer> next = writer_after(request, filling.writer, filling.token)) {
    filling.writer = *next;
    file_of_fill().write(request.offset, data);
  }
}

std::string Copy::read(std::string_view data) {
  const auto request = take<Header>(data);
  may_be_noted_ |= request.is_opening();
  if (request.kind == Kind::kWrite) return reply(Kind::kStale);  // It only fetches the ticket.
  if (request.kind == Kind::kLabel) {
    std::string result = reply(Kind::kDone);
    put(result, label_);
    return result;
  }
  return reply(Kind::kDone, file().read(request.offset, request.length));
}

// An operator may have given up every disk, so this is a fork too.
void Copy::begin_empty(const tenure_stamp& stamp) {
  VolumeFile new_file = VolumeFile::create(new_path_, volume_.bytes);
  if (is_short_ || label_.version.writes > 0) spare();
  label_ = {};
  label_.note_fork(stamp.token);
  take_stamp(stamp);
  history_ = {PastWrite()};
  replace_file(std::move(new_file));
}

// This server is no home any more.
void Copy::erase(uint32_t primary) {
  const std::optional<Source> source = ask_primary(config_, volume_, primary);
  if (!source || has_writes_beyond(*source)) spare();
  label_ = {};
  history_.clear();
  file().remove();
  file_.reset();
}

bool Copy::has_writes_beyond(const Source& source) const {
  return source.lacks_writes_of(label_) || std::filesystem::exists(mark());
}

// With this empty file, release 0.5.0 said that the copy has writes that the volume lacks.
std::filesystem::path Copy::mark() const {
  return fmt::format("{}.spared-{}-{}", path_.string(), label_.version.epoch,
                     label_.version.writes);
}

// Gives the file a second name, so that it outlasts its removal or replacement. The mark stays,
// since a crash may come before either.
void Copy::spare() {
  spdlog::warn(
      "{} may have writes that the volume lacks, or was cut short. It is kept as {}: delete that "
      "once you have no use for it",
      path_.string(), file().link_beside(".spared-").string());
}

// Whatever a fill writes in place is at least as new as the old label says. But a file with writes
// that the volume lacks may be all that is left of those, so it is not touched.
void Copy::begin_fill(const Source& source) {
  give_up_fill();
  const uint64_t bytes = std::max(source.bytes, volume_.bytes);
  std::optional<VolumeFile> new_file;
  if (label_.version.epoch == 0 || has_writes_beyond(source)) {
    new_file = VolumeFile::create(new_path_, bytes);
    history_.clear();
  } else if (file().bytes() < bytes) {
    file().make_room(bytes);
  }
  filling_.emplace(Fill(source, std::exchange(history_, {})), source.label.writer,
                   source.label.version.epoch, std::move(new_file));
}

std::string Copy::apply_piece(const tenure_action& job) {
  const std::string_view piece(job.data, job.size);
  if (job.piece == 1) begin_fill(Source::of(piece));
  Filling& filling = filling_.value();  // NOLINT(bugprone-unchecked-optional-access)
  std::string wanted = filling.fill.apply(file_of_fill(), piece);
  if (!job.has_stamp) return wanted;

  if (filling.new_file && (is_short_ || label_.version.epoch != 0)) spare();
  Source source = Source::of(piece);
  label_ = source.label;
  set_stamp(label_, job.stamp);
  history_ = std::move(source.history);
  may_be_noted_ = true;
  if (filling.new_file) {
    replace_file(std::move(*filling.new_file));
  } else {
    store_label();
  }
  filling_.reset();
  return {};
}

// A primary says which writes follow an opening that it has seen. A new one has seen none, and an
// opening may have passed a write that waited for the set to change.
void Copy::take_stamp(const tenure_stamp& stamp) {
  const Version old = label_.version;
  if (stamp.token != old.epoch) inherited_ = old.writes;
  may_be_noted_ |= stamp.token != old.epoch || stamp.version != old.set;
  set_stamp(label_, stamp);
}

void Copy::store_label() {
  file().write_label(label_);
  file().sync();
}

void Copy::replace_file(VolumeFile new_file) {
  new_file.write_label(label_);
  new_file.sync();
  new_file.rename(path_);
  file_ = std::move(new_file);
  is_short_ = false;
}

void Copy::give_up_fill() {
  if (filling_ && filling_->new_file) filling_->new_file->remove();
  filling_.reset();
}

std::string Copy::reply(Kind kind, std::string_view data) const {
  std::string result;
  put(result, Header{.kind = kind,
                     .inherited = inherited_,
                     .version = label_.version,
                     .writer = label_.writer});
  return result.append(data);
}

VolumeFile& Copy::file() {
  if (!file_) throw std::logic_error("the library has given a job to a blank copy");
  return *file_;
}

VolumeFile& Copy::file_of_fill() {
  return filling_ && filling_->new_file ? *filling_->new_file : file();
}

}  // namespace block
