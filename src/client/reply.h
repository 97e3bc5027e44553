#pragma once

#include <grpcpp/support/status.h>

#include <functional>
#include <tl/expected.hpp>

namespace tenure::client {

// An answer, or why there is none. After DEADLINE_EXCEEDED or CANCELLED a proposal may yet win.
template <typename T>
using Reply = tl::expected<T, grpc::Status>;

template <typename T>
using Done = std::function<void(Reply<T>)>;

}  // namespace tenure::client
