#pragma once

#include "control/coordinator.h"
#include "proto/domains.pb.h"

namespace gangway::control {

class ClusterView;

// Calls a host directly, and waits for its Done.
Task<> call_host(ClusterView& cluster, std::string name, const google::protobuf::Message& request);

// The requests that are only about libvirt's domains. coordinator.h has the rules for every call.
class DomainApi {
 public:
  explicit DomainApi(Coordinator& coordinator) : coordinator_(coordinator) {}

  Task<api::VmList> label(api::LabelVm request, std::string actor);
  // The definition that the domain's last move saved. It throws as in saved_domains.h.
  Task<proto::SavedDomain> saved(std::string name);
  // As in settle.h.
  Task<api::SettledVm> settle(api::SettleVm request, std::string actor);
  Task<api::SettledVm> resume(api::SettleVm request, std::string actor);
  Task<api::SettledVm> discard(api::SettleVm request, std::string actor);
  Task<api::SettledVms> settle_all(api::SettleAllVms request, std::string actor);

 private:
  Coordinator& coordinator_;
};

}  // namespace gangway::control
