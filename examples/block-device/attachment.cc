#include "attachment.h"

#define NBDKIT_API_VERSION 2
#include <nbdkit-plugin.h>

#include <algorithm>
#include <cerrno>
#include <future>
#include <thread>
#include <utility>

namespace block {
namespace {

// A client that hangs up in good order expects its last writes to be done. They wait this long for
// their volume, so that such connections cannot pile up for ever.
constexpr std::chrono::seconds kLongestOutage{30};
constexpr std::chrono::seconds kLongestUsualWrite{1};

constexpr char kHasOtherWriter[] =
    "was written by another connection since this one opened, so this one writes no more. Open it "
    "anew. To take the volume from a writer that may still be sending, run block-preempt first";
constexpr char kHasGoneBack[] =
    "has lost writes that this gateway saw. Check it, and start the gateway again";
constexpr char kHasOtherKey[] =
    "takes writes only under the export name that block-preempt printed last, or under its bare "
    "number if that never ran. Open it anew with that name, or run block-preempt for a new one";

// nbdkit's sleep fails if it is stopping, and on a connection's thread also if that has hung up.
bool is_gateway_stopping() {
  return std::async(std::launch::async, [] { return nbdkit_nanosleep(0, 0) < 0; }).get();
}

}  // namespace

Attachment::Attachment(const Config& config, Export& shared, Directory& directory)
    : export_(shared), route_(config, shared.volume, directory, [](const std::string& trouble) {
        nbdkit_error("%s", trouble.c_str());
      }) {}

// The client can send no request until this returns. To note the writer any later would let a write
// that was held up follow those that were made meanwhile.
bool Attachment::open(uint64_t key) {
  // A read of no bytes tells the primary that the writer is being noted. At the very end, it also
  // fails if the daemons have a smaller volume.
  const auto reply = read(bytes(), 0);
  if (!reply) return export_.has_gone_back;  // Each request then gets an I/O error.
  follows_ = reply->header.writer;
  follows_->key = key;
  ticket_ = {reply->header.version.epoch, reply->header.openings};
  return true;
}

std::optional<Message> Attachment::read(uint64_t offset, uint32_t length) {
  return call({{.kind = Kind::kRead, .offset = offset, .length = length}});
}

bool Attachment::write(uint64_t offset, const std::string& data) {
  if (!follows_) fail("takes no write from a connection on which one has failed. Open it anew");
  const Clock::time_point began_at = Clock::now();
  while (const std::optional<Writer> before = std::exchange(follows_, std::nullopt)) {
    const auto reply = call({{.kind = Kind::kWrite,
                              .offset = offset,
                              .length = static_cast<uint32_t>(data.size()),
                              .ticket = ticket_,
                              .writer = *before,
                              .connection = id_},
                             data});
    if (!reply) return false;
    if (reply->header.kind == Kind::kStale) {
      if (!takes_ticket(reply->header, began_at)) return false;
      follows_ = before;
      continue;
    }
    const Writer& found = reply->header.writer;
    if (found != before->after_write_by(id_)) {
      fail(found.key == before->key ? kHasOtherWriter : kHasOtherKey);
      return false;
    }
    // This try has been done, or an earlier one whose answer was lost. A power cut may have kept
    // the label of the earlier one without its bytes, which are then sent as the next write.
    follows_ = found;
    if (reply->header.kind == Kind::kDone || reply->data == data) return true;
  }
  return false;
}

// A client that has hung up may be dead, or be waiting for its last answers. So its write goes on
// beside readers, unless it has been held up and somebody has opened the volume meanwhile. That may
// be a successor, which has read the block.
bool Attachment::takes_ticket(const Header& reply, Clock::time_point write_began_at) {
  const Clock::time_point now = Clock::now();
  const bool was_held_up = left_at_ >= write_began_at || now - write_began_at >= kLongestUsualWrite;
  if (was_held_up && now - std::chrono::microseconds(reply.opened_us_ago) >= write_began_at &&
      nbdkit_nanosleep(0, 0) < 0) {
    fail("was opened while a write of a client that has left was held up, so that write fails");
    return false;
  }
  ticket_ = {reply.version.epoch, reply.openings};
  return true;
}

bool Attachment::flush() const {
  if (export_.has_gone_back) fail(kHasGoneBack);
  return !export_.has_gone_back;
}

std::optional<Message> Attachment::call(const Message& request) {
  std::unique_lock lock(export_.mutex);
  const Version seen = export_.newest;
  lock.unlock();
  const bool is_write = request.header.kind == Kind::kWrite;
  auto reply = route_.call(
      request, [&](Clock::duration pause) { return waits_to_try_again(pause, is_write); });
  if (!reply) return fail("does not answer, and its client has left");
  if (const char* refusal = lasting_refusal(reply->header.kind)) return fail(refusal);

  const Version version = reply->header.version;
  const uint64_t kept = seen.epoch < version.epoch ? reply->header.inherited : version.writes;
  if (kept < seen.writes) export_.has_gone_back = true;
  if (export_.has_gone_back) return fail(kHasGoneBack);
  lock.lock();
  export_.newest = std::max(export_.newest, version);
  return reply;
}

bool Attachment::waits_to_try_again(Clock::duration pause, bool is_write) {
  if (!left_at_) {
    if (nbdkit_nanosleep(0, std::chrono::nanoseconds(pause).count()) == 0) return true;
    left_at_ = Clock::now();
  }
  if (!is_write || Clock::now() > *left_at_ + kLongestOutage || is_gateway_stopping()) return false;
  std::this_thread::sleep_for(pause);
  return true;
}

std::nullopt_t Attachment::fail(const std::string& why) const {
  nbdkit_error("volume %u %s", export_.volume.id, why.c_str());
  nbdkit_set_error(EIO);
  return std::nullopt;
}

}  // namespace block
