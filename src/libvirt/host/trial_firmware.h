// The program of the domain that `gangway doctor --trial` moves. It is the domain's firmware, so it
// needs no disk and no kernel.
//
// It fills 8 MiB with a pattern. Then it goes round them, in 0.64 s a lap: it checks every word,
// and rewrites one page in 32. So a write that a move has lost is found, by code that shares
// nothing with the engine. After 1,000 laps it resets the machine, which ends the domain even if no
// daemon is left to do that.
#pragma once

#include <string>

#include "base/units.h"

namespace gangway::libvirt {

constexpr uint64_t kTrialMemoryBytes = 32 * kMiB;

std::string trial_firmware();  // the image of a ROM

}  // namespace gangway::libvirt
