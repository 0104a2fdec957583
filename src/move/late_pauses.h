#pragma once

#include <map>

#include "base/ids.h"
#include "base/units.h"

namespace gangway::move {

// What a host remembers of its guests' late pauses, so that a guest's next move does not repeat
// them. Only throttles and the length of pauses depend on it. A state machine without I/O.
class LatePauses {
 public:
  struct History {
    int count = 0;
    double throttle = 0;  // that the guest must be under as it is next paused
  };

  // A pause that was late under one limit says nothing of a longer one.
  History of(InstanceId instance, Duration limit, Time now) {
    std::erase_if(known_, [&](const auto& each) { return now >= each.second.at + kRemembered; });
    const auto found = known_.find(instance);
    return found != known_.end() && limit <= found->second.limit ? found->second.history
                                                                 : History();
  }
  void note(InstanceId instance, History history, Duration limit, Time now) {
    known_[instance] = {history, limit, now};
  }

 private:
  // A guest's next attempt may wait for the rest of a large drain.
  static constexpr Duration kRemembered = 15min;

  struct Known {
    History history;
    Duration limit{};
    Time at{};
  };
  std::map<InstanceId, Known> known_;
};

}  // namespace gangway::move
