#include "lab/sim/machines.h"

namespace tenure::sim {

void Machines::run(ServerId server, Work work) {
  if (!charge()) return void(work());
  const size_t index = server.value / cpu_.servers;
  if (index >= machines_.size()) machines_.resize(index + 1);
  Machine& machine = machines_[index];
  machine.waiting.push_back(std::move(work));
  if (machine.waiting.size() == 1) dispatch(machine);
}

void Machines::dispatch(Machine& machine) {
  auto& [busy_until, waiting] = machine;
  for (; !waiting.empty(); waiting.pop_front()) {
    while (!busy_until.empty() && busy_until.top() <= harness_.now()) busy_until.pop();
    if (busy_until.size() == cpu_.cores) {
      return harness_.scheduler.at(busy_until.top(), [this, &machine] { dispatch(machine); });
    }
    const Duration took = waiting.front()();
    used_ += took;
    busy_until.push(harness_.now() + took);
  }
}

std::vector<ServerId> Machines::neighbours(ServerId server) const {
  std::vector<ServerId> ids;
  const uint32_t first = server.value - server.value % cpu_.servers;
  const uint32_t end = std::min(first + cpu_.servers, harness_.layout.servers());
  for (ServerId id(first); id.value < end; ++id) ids.push_back(id);
  return ids;
}

}  // namespace tenure::sim
