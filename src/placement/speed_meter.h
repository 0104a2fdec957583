#pragma once

namespace gangway::placement {

// SpeedMeter estimates how fast one host can work, from the progress of its moves. It is a state
// machine without I/O.
//
// While a host's moves mostly wait for the uplink, their progress says little about the host. Only
// moves that have hardly waited for some time show its limit.
class SpeedMeter {
 public:
  // In the last `seconds`, the host's moves did this `work`, and waited for the uplink for this
  // share of the time. Call it only for times in which the host had cold pages to send or receive.
  void observe(double seconds, double work, double waiting_share);

  double seen() const;  // its recent bytes a second; 0 until enough has been observed
  bool is_at_its_limit() const;

 private:
  double observed_ = 0;
  double held_back_ = 0;  // for how long its moves have hardly waited
  // These three fade with age.
  double seconds_ = 0;
  double work_ = 0;
  double waited_ = 0;
};

}  // namespace gangway::placement
