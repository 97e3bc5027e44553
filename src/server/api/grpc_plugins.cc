// By default gRPC registers all that a client or a service mesh could want: resolvers, balancers,
// xDS. This takes the place of its list, so that the daemon neither links nor starts those: see
// journal/small-programs.md. The names are gRPC's own and private, so other versions keep theirs.

#include <grpcpp/version_info.h>

#if GRPC_CPP_VERSION_MAJOR == 1 && GRPC_CPP_VERSION_MINOR == 51

// NOLINTBEGIN(readability-identifier-naming)
namespace grpc_core {
struct CoreConfiguration {
  class Builder;
};
}  // namespace grpc_core

namespace grpc_event_engine::experimental {
void RegisterEventEngineChannelArgPreconditioning(grpc_core::CoreConfiguration::Builder*);
}  // namespace grpc_event_engine::experimental

namespace grpc_core {

void SecurityRegisterHandshakerFactories(CoreConfiguration::Builder*);
void RegisterChannelIdleFilters(CoreConfiguration::Builder*);
void RegisterHttpFilters(CoreConfiguration::Builder*);
void RegisterDeadlineFilter(CoreConfiguration::Builder*);
void RegisterMessageSizeFilter(CoreConfiguration::Builder*);
void RegisterResourceQuota(CoreConfiguration::Builder*);
void RegisterSecurityFilters(CoreConfiguration::Builder*);
void RegisterBuiltins(CoreConfiguration::Builder*);

// In gRPC's order, which is that of the filters on a call.
void BuildCoreConfiguration(CoreConfiguration::Builder* builder) {
  grpc_event_engine::experimental::RegisterEventEngineChannelArgPreconditioning(builder);
  SecurityRegisterHandshakerFactories(builder);
  RegisterChannelIdleFilters(builder);
  RegisterHttpFilters(builder);
  RegisterDeadlineFilter(builder);
  RegisterMessageSizeFilter(builder);
  RegisterResourceQuota(builder);
  RegisterSecurityFilters(builder);
  RegisterBuiltins(builder);
}

}  // namespace grpc_core
// NOLINTEND(readability-identifier-naming)

#endif
