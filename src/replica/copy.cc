#include "replica/copy.h"

#include "base/planted.h"
#include "replica/origin.h"

namespace tenure::replica {
namespace {

Stamp progress_of(const Copy& copy) {
  return copy.is_half_filled ? Stamp{.last_write = {.count = copy.count}} : copy.stamp;
}

Report report_of(const Shard& shard, Report::Kind kind, uint32_t pieces, const Stamp& stamp) {
  const Copy& copy = shard.copy;
  return {kind,   shard.id,   copy.token, copy.session,          copy.fence,
          pieces, copy.round, stamp,      copy.has_run_all_along};
}

// Otherwise the last job brings the report.
std::optional<Report> report_if_at_rest(const Shard& shard) {
  if (shard.copy.jobs > 0) return std::nullopt;
  return report_of(shard, Report::Kind::kAtRest, shard.copy.pieces, progress_of(shard.copy));
}

Job& add_job(Context& context, Shard& shard, Job::Kind kind, const Data& data,
             uint64_t number = 0) {
  Copy& copy = shard.copy;
  JobId id(context.jobs.size());
  if (context.free_jobs.empty()) {
    context.jobs.emplace_back();
  } else {
    id = context.free_jobs.back();
    context.free_jobs.pop_back();
  }
  context.jobs[id.value] = {&shard, kind, copy.session, copy.pieces, progress_of(copy), number};
  ++copy.jobs;
  return context.output.jobs.emplace_back(Job{id, kind, shard.id, copy.pieces, {}, data});
}

void store(Context& context, Shard& shard, Job::Kind kind, Stamp stamp, Epoch born,
           const Data& data) {
  Copy& copy = shard.copy;
  if (!stamp.is_blank()) stamp.origin = {context.identity.pod(), mark_of_birth(born)};
  const bool is_unproven = std::exchange(copy.is_of_doubtful_set, false) || !copy.has_run_all_along;
  copy.is_last_write_safe &= kind == Job::Kind::kStamp;
  // The source had synced all that it read the pieces from, so this is a second disk.
  copy.is_last_write_safe |= kind == Job::Kind::kApplyPiece && context.options.min_copies <= 2;
  copy.stamp = stamp;
  copy.count = stamp.last_write.count;
  copy.has_run_all_along = kind != Job::Kind::kErase;
  shard.needs_lookup = false;  // The shard has a primary, which has a use for this copy.
  Job& job = add_job(context, shard, kind, data);
  job.stamp = stamp;
  job.may_lack_writes = is_unproven && (kind == Job::Kind::kWrite || kind == Job::Kind::kStamp);
  job.primary = copy.primary;
}

void begin_session(Context& context, Copy& copy, ServerId primary, Epoch token, uint32_t fence) {
  copy.token = token;
  copy.session = ++context.last_session;
  copy.primary = primary;
  copy.fence = fence;
  copy.round = copy.pieces = 0;
  copy.count = copy.stamp.last_write.count;
  copy.is_half_filled = false;
  copy.is_only_fenced = true;
  copy.piece_result.reset();
}

// The count that a copy must have to admit a write or a stamp.
uint64_t count_before(const Ask& ask) {
  return ask.stamp.last_write.count - (ask.kind == Ask::Kind::kWrite ? 1 : 0);
}

void store_write(Context& context, Shard& shard, const Stamp& stamp, Epoch born, const Data& data) {
  context.recent_writes.add(shard.id, {shard.copy.stamp.last_write, stamp, data}, context.now);
  store(context, shard, Job::Kind::kWrite, stamp, born, data);
}

// It must not make a restarted copy pass for one that has run all along.
void admit_late_write(Context& context, Shard& shard, const Ask& ask, const Data& data) {
  const Copy& copy = shard.copy;
  const WriteId& write = ask.stamp.last_write;
  const Stamp stamp{write.token, ask.stamp.version, write, {}, copy.stamp.lineage};
  if (copy.has_run_all_along && stamp > copy.stamp &&
      copy.stamp.last_write == WriteId{Epoch(ask.number), write.count - 1})
    store_write(context, shard, stamp, ask.born, data);
}

void report_recent_writes(Context& context, const Shard& shard, ServerId to, uint64_t count) {
  const auto writes = context.recent_writes.between(shard.id, count, shard.copy.stamp.last_write);
  for (const RecentWrites::Write& write : writes) {
    Report report = report_of(shard, Report::Kind::kRecalled, 0, write.stamp);
    report.round = write.previous.token.value;
    context.peers.send(to, report, write.data);
  }
  if (writes.empty()) context.peers.send(to, report_of(shard, Report::Kind::kForgotten, 0, {}), {});
}

void admit_write(Context& context, Shard& shard, const Ask& ask, const Data& data) {
  Copy& copy = shard.copy;
  if (ask.number != copy.pieces || count_before(ask) != copy.count) return;
  if (!copy.is_half_filled) return store_write(context, shard, ask.stamp, ask.born, data);
  ++copy.count;
  add_job(context, shard, Job::Kind::kWrite, data);
}

void admit_stamp(Context& context, Shard& shard, const Ask& ask) {
  const Copy& copy = shard.copy;
  const bool is_next = ask.number == copy.pieces && count_before(ask) == copy.count;
  const auto rank = [](const Stamp& of) { return std::pair(of, of.lineage.highest_server); };
  if (is_next && rank(ask.stamp) > rank(copy.stamp))
    store(context, shard, Job::Kind::kStamp, ask.stamp, ask.born, context.no_data);
}

// The user is told each time, since the primary tries ever more seldom.
bool may_replace_copy(Context& context, const Shard& shard, const Ask& ask) {
  if (!ask.sets_aside || context.options.sets_copies_aside) return true;
  context.output.notices.push_back({shard.id, Trouble::kOtherWrites, {context.self}});
  return false;
}

void admit_piece(Context& context, Shard& shard, const Ask& ask, const Data& data) {
  Copy& copy = shard.copy;
  const uint64_t count = ask.stamp.last_write.count;
  if (ask.number != copy.pieces + 1 || (copy.pieces > 0 && count != copy.count)) return;
  if (!context.serves(shard.id, ask.born) || !may_replace_copy(context, shard, ask)) return;
  ++copy.pieces;
  copy.is_half_filled = ask.kind == Ask::Kind::kPiece;
  if (copy.is_half_filled) {
    copy.count = count;
    copy.has_run_all_along = false;
    add_job(context, shard, Job::Kind::kApplyPiece, data);
  } else {
    store(context, shard, Job::Kind::kApplyPiece, ask.stamp, ask.born, data);
  }
  context.output.jobs.back().sets_aside = ask.sets_aside;
}

// The session shows that no primary has fenced the copy since it asked.
void admit_erasure(Context& context, Shard& shard, ServerId from, const Ask& ask) {
  Copy& copy = shard.copy;
  if (ask.session != copy.session || copy.stamp.is_blank()) return;
  if (!may_replace_copy(context, shard, ask)) {
    shard.needs_lookup = false;
    return;
  }
  begin_session(context, copy, from, ask.stamp.token, 0);
  store(context, shard, Job::Kind::kErase,
        {.last_write = {ask.stamp.token}, .lineage = ask.stamp.lineage}, Epoch(), context.no_data);
  context.output.jobs.back().sets_aside = ask.sets_aside;
}

}  // namespace

std::optional<Report> admit(Context& context, Shard& shard, ServerId from, const Ask& ask,
                            const Data& data) {
  using enum Ask::Kind;
  Copy& copy = shard.copy;
  const Epoch token = ask.stamp.token;
  if (token < copy.token && !planted(Bug::kCopyObeysOldToken))
    return Report{Report::Kind::kDeposed, shard.id, token};

  // It is noted only in RAM. A copy that restarts before it is filled may be set aside needlessly.
  if (ask.kind == kCovered) {
    if (ask.session == copy.session) copy.stamp.lineage.history = ask.stamp.lineage.history;
    return std::nullopt;
  }
  if (ask.kind == kSettled) {
    if (ask.session != copy.session) return std::nullopt;
    context.recent_writes.settle(shard.id, ask.number);
    copy.is_last_write_safe |= ask.stamp.last_write == copy.stamp.last_write;
    return std::nullopt;
  }
  if (ask.kind == kLookUp || ask.kind == kErase) {
    if (ask.kind == kErase) admit_erasure(context, shard, from, ask);
    shard.needs_lookup |= ask.kind == kLookUp;
    if (ask.session == copy.session) copy.used_at = context.now;
    return std::nullopt;
  }
  if (ask.kind == kFence) {
    if (token == copy.token && ask.number < copy.fence) return std::nullopt;
    if (token != copy.token || ask.number > copy.fence) {
      begin_session(context, copy, from, token, ask.number);
      copy.is_of_doubtful_set |= ask.stamp.version != 0;
    }
  } else if ((planted(Bug::kSessionOutlastsRun) && copy.fence == 0) ||
             (planted(Bug::kCopyObeysOldToken) && ask.session != copy.session)) {
    begin_session(context, copy, from, token, 1);
    copy.session = ask.session;
    copy.pieces = ask.kind == kWrite || ask.kind == kStamp ? ask.number : 0;
    copy.count = count_before(ask);
  } else if (ask.session != copy.session) {
    return Report{Report::Kind::kCutOff, shard.id, token, ask.session};
  } else if (std::exchange(copy.is_only_fenced, false) && planted(Bug::kSkipComparingLastWrites)) {
    copy.count = count_before(ask);
  }
  copy.used_at = context.now;

  if (ask.kind == kCheck) copy.round = std::max(copy.round, ask.number);
  if (ask.kind == kWrite) admit_write(context, shard, ask, data);
  if (ask.kind == kLateWrite) admit_late_write(context, shard, ask, data);
  if (ask.kind == kRecall) report_recent_writes(context, shard, from, ask.number);
  if (ask.kind == kStamp) admit_stamp(context, shard, ask);
  if (ask.kind == kPiece || ask.kind == kLastPiece) admit_piece(context, shard, ask, data);
  if (ask.kind == kBegin && copy.stamp.token < token && context.serves(shard.id, ask.born))
    store(context, shard, Job::Kind::kErase, {.token = token, .lineage = ask.stamp.lineage},
          ask.born, context.no_data);
  return report_if_at_rest(shard);
}

std::optional<Report> note_done(Shard& shard, const OpenJob& job, const Data& result) {
  Copy& copy = shard.copy;
  --copy.jobs;
  const bool is_of_session = job.session == copy.session;
  if (is_of_session && job.kind == Job::Kind::kApplyPiece && copy.is_half_filled)
    copy.piece_result = result;
  if (copy.fence == 0) return std::nullopt;
  if (copy.jobs == 0) return report_if_at_rest(shard);
  if (!is_of_session) return std::nullopt;
  return report_of(shard, Report::Kind::kAtWork, job.pieces, job.stamp);
}

void read_copy(Context& context, Shard& shard, const Data& query, uint64_t round) {
  add_job(context, shard, Job::Kind::kRead, query, round);
}

void read_piece(Context& context, Shard& shard, uint32_t piece, const Data& last_result,
                uint32_t fence) {
  add_job(context, shard, Job::Kind::kReadPiece, last_result, fence).piece = piece;
}

}  // namespace tenure::replica
