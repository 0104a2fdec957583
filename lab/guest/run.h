#pragma once

#include <string>

#include "spec.h"

namespace lab {

// Is one copy of the guest until it is killed, under the control of whichever daemon connects.
// src/guest/emulated/emulated.h has the descriptors that it inherits and the requests it answers.
[[noreturn]] void run_guest(const Spec& spec, const std::string& host, bool boot);

}  // namespace lab
