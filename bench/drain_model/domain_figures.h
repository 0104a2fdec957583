// What the model takes a domain's move to cost, as drains of 1,280 domains have shown it.
#pragma once

#include "base/units.h"

namespace gangway::model {

constexpr Duration kStepOfDomains = 2ms;
constexpr double kSurveySeconds = 3.4;           // with the plan and the hosts' answers
constexpr double kStartingDomainSeconds = 0.95;  // between sound hosts
constexpr Duration kEndingDomain = 400ms;
constexpr double kDomainsExcess = 1.09;      // retransmissions, and the guests' own kernels
constexpr double kGrantOfDomain = 2 * kMiB;  // its move stands still while it waits for one
constexpr Duration kAnswerTakes = 300ms;
constexpr Duration kMaxPause = 300ms;
constexpr Duration kRestBeforeLastStop = 5s;
constexpr int kMaxStopsInVain = 3;

}  // namespace gangway::model
