#pragma once

#include <atomic>
#include <thread>
#include <vector>

namespace lab {

// Threads that keep some cores busy, as a guest's own work would. They touch none of its memory.
class BusyCores {
 public:
  explicit BusyCores(double cores);  // at first they rest
  ~BusyCores();

  // 1 while the guest runs freely, less while it is held back, and 0 while it is paused.
  void set_pace(double pace);

 private:
  void work(double share_of_a_core) const;

  std::atomic<double> pace_ = 0;  // negative once they are to end
  std::vector<std::jthread> threads_;
};

}  // namespace lab
