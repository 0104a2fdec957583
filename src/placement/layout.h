#pragma once

#include <absl/container/inlined_vector.h>

#include "placement/room.h"

namespace gangway::placement {

// A partial assignment, and the bytes that it would send into each rack. Putting or taking one
// mover costs about as much as it has shared samples.
class Layout {
 public:
  explicit Layout(const Problem& problem);

  void put(int mover, int host);  // it must fit, and be nowhere; to kNowhere does nothing
  void take(int mover);           // does nothing if it is nowhere

  // For each rack, the bytes that would be added by putting the mover there.
  const std::vector<double>& costs(int mover);
  int tightest_host(int mover, int rack);  // of those that it fits, or kNowhere

  const Assignment& assignment() const { return assignment_; }
  const Room& room() const { return room_; }
  double bytes_out(int rack) const { return bytes_out_[rack]; }
  double bytes_in(int rack) const { return bytes_in_[rack]; }
  // How long the rack's hosts would need for what it receives, if they shared that evenly. With a
  // mover, as if that were there too.
  double host_seconds(int rack, int mover = kNowhere) const;
  const Flows& flows() const { return flows_; }  // in fair bytes
  uint64_t unplaced_memory() const { return unplaced_memory_; }

  // Shared samples are those of several movers, or of one and a rack. They are numbered from 0.
  const std::vector<int>& shared_samples(int mover) const { return shares_[mover].samples; }
  const std::vector<int>& movers_with(int sample) const { return samples_[sample].movers; }
  // The mover's bytes, with each shared sample split evenly among the movers that have it.
  double fair_bytes(int mover) const { return shares_[mover].fair_bytes; }

  uint64_t work() const { return work_; }  // steps taken so far: a clock that always repeats

 private:
  struct Presence {
    int rack;
    int count;  // movers there that have the sample, and one more if the rack holds it anyway
  };
  struct Source {
    int rack;
    double bytes;
  };
  struct SharedSample {
    std::vector<Source> sources;  // any may send it, so each is charged by its number of movers
    double bytes = 0;
    std::vector<int> movers;
    absl::InlinedVector<Presence, 4> racks;
  };
  struct Shares {
    std::vector<int> samples;
    double own_bytes = 0;
    double shared_bytes = 0;
    double fair_bytes = 0;
  };

  void find_shared_samples();
  double own_bytes(int mover, int rack) const;
  double host_work(int mover) const;

  const Problem& problem_;
  Room room_;
  Assignment assignment_;
  std::vector<SharedSample> samples_;
  std::vector<Shares> shares_;
  std::vector<double> bytes_in_, bytes_out_;
  std::vector<double> host_work_, host_speed_;  // by rack, summed over its hosts
  Flows flows_;
  std::vector<double> costs_;
  uint64_t unplaced_memory_ = 0;
  uint64_t work_ = 0;
};

}  // namespace gangway::placement
