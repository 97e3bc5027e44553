#pragma once

namespace tenure::server {

// gRPC makes an event engine, with three threads, although this version's server does not use it.
// After this call the engine is made only when it is first asked to do something.
void defer_event_engine();

}  // namespace tenure::server
