#pragma once

#include <map>

#include "consensus/waits.h"
#include "pod/core/admission.h"
#include "pod/core/copy_reports.h"
#include "pod/core/eligibility.h"
#include "pod/delivery/relays.h"

namespace tenure::pod {

// What it takes to lead. Cells and groups come and go, so each hands this on to those it makes.
struct LeaderServices {
  const Membership& membership;
  const DaemonMonitor& daemons;
  const Routes& routes;
  Eligibility& eligibility;
  Admission& admission;
  Memories& memories;
  Batcher& batcher;
  Relays& relays;
  Observer& observer;
  std::map<GroupId, consensus::Waits>& waits;
  Watermarks& watermarks;
  CopyReports& copy_reports;
};

}  // namespace tenure::pod
