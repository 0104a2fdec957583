#pragma once

#include "control/coordinator.h"
#include "proto/domains.pb.h"

namespace gangway::control {

// The requests that are only about libvirt's domains. coordinator.h has the rules for every call.
class DomainApi {
 public:
  explicit DomainApi(Coordinator& coordinator) : coordinator_(coordinator) {}

  Task<api::VmList> label(api::LabelVm request, std::string actor);
  // The definition that the domain's last move saved. It throws as in saved_domains.h.
  Task<proto::SavedDomain> saved(std::string name);
  // Returns once the domain can be started on that host. Throws Error::kConflict, and changes
  // nothing, if another host runs it or could start it.
  Task<api::SettledVm> settle(api::SettleVm request, std::string actor);

 private:
  Coordinator& coordinator_;
};

}  // namespace gangway::control
