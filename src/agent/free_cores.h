#pragma once

#include <optional>

#include "base/units.h"

namespace gangway::agent {

// Measures how many of the cores that this daemon may use are idle.
class FreeCores {
 public:
  void look();
  void look_away() { looked_at_.reset(); }  // the time until the next look does not count
  std::optional<double> lately() const { return free_; }  // between the last two looks

 private:
  std::optional<Time> looked_at_;
  double idle_seconds_ = 0;
  std::optional<double> free_;
};

}  // namespace gangway::agent
