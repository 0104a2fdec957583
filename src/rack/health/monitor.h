#pragma once

#include "rack/health/gauge.h"
#include "rack/health/verdict.h"
#include "rack/member.h"

namespace gangway::rack {

// Finds out during a drain whether this host is slow, and tells the Member. It also runs the probes
// that neighbours ask for. It lives as long as the loop runs. Loop only.
//
// A probe keeps a resource busy for a moment, and counts all the work that gets done meanwhile. So
// a host that is busy does not seem slower than one that is idle.
class HealthMonitor {
 public:
  HealthMonitor(Member& member, Gauges gauges);
  Task<> run();

 private:
  struct Speed {
    double value = 0;
    Time measured{};
  };
  struct Resource {
    std::unique_ptr<Gauge> gauge;
    double work_done = 0;  // at the last look
    Time looked{};
    Duration waited{};        // in all, at the last looks in a row that found work waiting
    double recent_speed = 0;  // between the last two looks

    Semaphore probing;
    size_t loads = 0;  // a stuck disk may still hold those of an earlier probe
    CondVar stepped;
    Speed own;
    Speed neighbours;

    bool is_suspect() const;
  };

  Task<> stay_audible();
  Task<> tell_core_wait();
  Task<> look_at(proto::Slowness name, Resource& resource);
  Task<> judge(proto::Slowness name, Resource& resource);
  Task<> probe(Resource& resource, Gauge::Hosts neighbours, Duration max_age);
  Task<double> ask_neighbours(proto::Slowness name, Gauge::Hosts neighbours);
  Task<proto::Probed> answer(const proto::Probe& request);
  Gauge::Hosts sound_neighbours() const;

  Member& member_;
  std::map<proto::Slowness, Resource> resources_;
  Verdict verdict_;
};

}  // namespace gangway::rack
