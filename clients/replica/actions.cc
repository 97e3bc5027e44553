#include "actions.h"

#include "frames.h"
#include "replica/lineage.h"
#include "replica/origin.h"

namespace tenure::replica {
namespace {

Data shared(Bytes bytes) { return std::make_shared<const Bytes>(std::move(bytes)); }

}  // namespace

// The messages go first, so that the other copies work while this one does.
void Actions::add(ServerId self, Output& output) {
  for (const Message& message : output.messages)
    add({.kind = TENURE_DO_SEND, .server = message.to.value}, shared(frame_of(self, message)));
  for (Answer& answer : output.answers) {
    const auto outcome = static_cast<tenure_outcome>(answer.outcome);
    add({.kind = TENURE_DO_ANSWER, .id = answer.call, .outcome = outcome},
        std::move(answer.result));
  }
  for (const Job& job : output.jobs) add(job);
  for (const Notice& notice : output.notices) add_log(explain(notice), notice.shard);
}

void Actions::add_log(std::string text, uint32_t shard) {
  add({.kind = TENURE_DO_LOG, .shard = shard}, shared(std::move(text)));
}

void Actions::add_note(const tenure_event& event) {
  add({.kind = TENURE_DO_NOTE, .shard = event.shard}, shared(event.reason));
  Queued& note = queue_.back();
  note.event = std::make_unique<tenure_event>(event);
  note.event->reason = note.data->c_str();
}

void Actions::add(const Job& job) {
  static_assert(TENURE_DO_WRITE + static_cast<int>(Job::Kind::kApplyPiece) ==
                TENURE_DO_APPLY_PIECE);
  const Stamp stamp = job.stamp.value_or(Stamp());
  add({.kind = static_cast<tenure_action_kind>(TENURE_DO_WRITE + static_cast<int>(job.kind)),
       .shard = job.shard,
       .server = job.primary.value,
       .piece = job.piece,
       .id = ++last_job_,
       .has_stamp = job.stamp.has_value(),
       .may_lack_writes = job.may_lack_writes,
       .sets_aside = job.sets_aside,
       .stamp = {stamp.token.value, stored_version(stamp), stored_write_token(stamp),
                 stamp.last_write.count}},
      job.data);
  open_jobs_[last_job_] = {job.id, job.data};
}

std::optional<JobId> Actions::close_job(uint64_t id) {
  const auto job = open_jobs_.extract(id);
  return job ? std::optional(job.mapped().first) : std::nullopt;
}

tenure_action Actions::pop() {
  last_ = std::move(queue_.front());
  queue_.pop_front();
  tenure_action& action = last_.action;
  action.data = last_.data ? last_.data->c_str() : "";
  action.size = last_.data ? last_.data->size() : 0;
  action.event = last_.event.get();
  return action;
}

}  // namespace tenure::replica
