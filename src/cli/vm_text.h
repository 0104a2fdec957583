// These functions describe guests for a person.
#pragma once

#include <string>

#include "proto/api.pb.h"

namespace gangway::cli {

std::string note_on(const api::Vm& vm);
std::string describe_vms(const api::AllVms& list);
std::string describe_vm(const api::VmDetails& details);

}  // namespace gangway::cli
