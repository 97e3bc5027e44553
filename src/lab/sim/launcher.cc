#include "lab/sim/launcher.h"

#include "lab/sim/pod.h"

namespace tenure::sim {

// A new machine is given the release that the pod runs.
Launcher::Launcher(Pod& pod, ServerId id)
    : pod_(pod),
      harness_(pod.harness),
      id_(id),
      installed_(pod::protocol_of(harness_.layout.map().last_switch.generation,
                                  harness_.plan.shape.protocol)) {}

void Launcher::launch(const pod::Layout& layout, pod::Generation handed_on,
                      std::function<void(pod::Generation)> run) {
  protocol_ = installed_;
  wait_.reset();
  const pod::ReleaseWait wait(layout, id_, protocol_, handed_on);
  if (wait.is_over()) return run(wait.generation());
  harness_.note("p{} has protocol {}, and waits", id_, protocol_);
  harness_.count("processes that waited for their release");
  wait_ = wait;
  layout_ = layout;
  run_ = std::move(run);
  since_ = harness_.now();
  look(++launches_);
}

void Launcher::look(uint64_t launch_number) {
  if (!wait_ || launch_number != launches_) return;
  if (installed_ != protocol_) return launch(pod::Layout(*layout_), wait_->generation(), run_);
  for (const ServerId memory : wait_->memories())
    pod_.carry_request(id_, pod_.process(id_).life(), memory, wait_->request());
  harness_.scheduler.after(harness_.plan.tuning.timeout, [=, this] { look(launch_number); });
}

void Launcher::take_back() {
  if (!wait_->take_back(pod::kNewestFormat)) return;
  harness_.count("pods taken back");
  pod_.taken_back.insert(wait_->generation());
  run_(std::exchange(wait_, std::nullopt)->generation());
}

void Launcher::receive(const memory::Reply& reply) {
  wait_->on_reply(reply);
  if (!wait_->is_over()) return;
  harness_.count("waits that a notice ended");
  run_(std::exchange(wait_, std::nullopt)->generation());
}

}  // namespace tenure::sim
