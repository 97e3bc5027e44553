#include "memory/job.h"

#include "base/check.h"

namespace tenure::memory {

Job::Job(Sender sender, Request whole_request, Incarnation incarnation)
    : from(sender), request(std::move(whole_request)), reply{.incarnation = incarnation} {
  reply.completions.reserve(request.ops.size());
  request_bytes = sizeof(Job) + request.ops.size() * (sizeof(Op) + sizeof(Completion));
  for (const Op& op : request.ops) {
    if (const auto* write = std::get_if<Write>(&op.verb)) request_bytes += write->data.size();
  }
}

void Job::complete(Status status, Key highest_key) {
  TENURE_CHECK(!done());
  Completion& completion = reply.completions.emplace_back();
  completion.id = request.ops[reply.completions.size() - 1].id;
  completion.status = status;
  completion.highest_key = highest_key;
  if (status == Status::kOk) completion.data = std::move(data);
  reply_bytes += completion.data.size();
  data.clear();
  begun = false;
}

}  // namespace tenure::memory
