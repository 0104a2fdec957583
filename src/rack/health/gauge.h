#pragma once

#include "base/async.h"
#include "proto/rack.pb.h"

namespace gangway::rack {

// Measures one resource of this host: its link, its disk or its cores. Each has a unit of work of
// its own, such as the byte. Loop only.
class Gauge {
 public:
  using Hosts = std::vector<proto::RackView::Host>;
  using Step = std::function<Task<>()>;  // does a little work that serves no purpose

  virtual ~Gauge() = default;

  // All the work that this daemon has had from the resource, that of probes included.
  virtual double work_done() const = 0;
  // The work in a second above which this resource cannot hold back a drain.
  virtual double ample_speed() const = 0;
  // For how long a tiny piece of work would have to wait just now. It costs next to nothing.
  virtual Task<Duration> delay(Hosts neighbours) = 0;
  // For how long an ordinary thread that wakes must wait for the resource, on average over `span`.
  virtual Task<Duration> wait_on_waking(Duration span) {
    co_await sleep(span);
    co_return 0s;
  }
  // Whether this daemon could have got no more of it since the last call.
  virtual bool was_saturated() { return false; }

  // The work of one probe. It is more than a cache or a token bucket can hide.
  virtual double probe_size() const = 0;
  // Prepares one of a probe's parallel loads. A link's goes to that neighbour. It may throw.
  virtual Task<Step> prepare_load(proto::RackView::Host neighbour) = 0;
};

using Gauges = std::map<proto::Slowness, std::unique_ptr<Gauge>>;

}  // namespace gangway::rack
