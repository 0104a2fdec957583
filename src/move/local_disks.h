// What a move needs to know of a running guest's local disks. agent/disks/ copies them. Loop only.
#pragma once

#include "base/async.h"

namespace gangway::move {

// Their rounds run beside those of memory, until the guest is paused.
class LeavingDisks {
 public:
  virtual ~LeavingDisks() = default;

  struct Advice {
    bool fits = true;  // their last round would, into a pause that began now
    double throttle = 0;
    std::optional<Error> why_never{};
  };
  // After each round of memory. The first call makes their rounds follow each other closely.
  virtual Advice advise(Duration max_pause, double max_throttle) = 0;
  virtual void set_paused(bool is_paused) = 0;
  // Once the guest stands still, while its pause can be cancelled at no cost. It leaves the last
  // round only what the hypervisor writes as it gives them up, which is usually nothing.
  virtual Task<> send_in_pause() = 0;
  // When the hypervisor has given them up. Once it returns, the destination has them whole and
  // synced, and they have lost their names here.
  virtual Task<> send_last_round(Time deadline) = 0;
  // After the handover. It reads them all, and returns how many pages differ from what was sent,
  // or nothing if that is unknown.
  virtual Task<std::optional<uint64_t>> check() = 0;
};

class ArrivingDisks {
 public:
  virtual ~ArrivingDisks() = default;

  virtual void set_paused(bool is_paused) = 0;
  virtual Task<> accept() = 0;  // before the handover. It throws unless they are whole and synced
  // After the handover, for the hypervisor to open them; and if the guest will never run here.
  virtual Task<> give_names() = 0;
  virtual Task<> take_names_back() = 0;
};

}  // namespace gangway::move
