// Stands in for agent/gauges.cc. A resource is as slow as its Machine says.
#include "sim/fakes/gauges.h"

#include "agent/gauges.h"

namespace gangway::sim {
namespace {

auto& members = *new std::map<const Process*, rack::Member*>;

class FakeGauge : public rack::Gauge {
 public:
  explicit FakeGauge(proto::Slowness resource) : resource_(resource) {}

  double work_done() const override { return steps_; }
  double ample_speed() const override { return 1e9; }
  Task<Duration> delay(Hosts) override { co_return step_time(); }
  bool was_saturated() override { return machine_.has_one_core; }
  double probe_size() const override { return 8; }
  Task<Step> prepare_load(proto::RackView::Host) override {
    co_return [this]() -> Task<> {
      co_await sleep(step_time());
      ++steps_;
    };
  }

 private:
  Duration step_time() const {
    return world().delay(machine_.slowness == resource_ ? 100ms : 1ms, 200ms);
  }

  const Machine& machine_ = world().current->machine;
  const proto::Slowness resource_;
  double steps_ = 0;
};

}  // namespace

rack::Member* member_of(const Process* daemon) {
  return members.contains(daemon) ? members.at(daemon) : nullptr;
}

}  // namespace gangway::sim

namespace gangway::agent {

rack::Gauges make_gauges(rack::Member& member, const vault::Vault&) {
  sim::members[sim::world().current] = &member;
  rack::Gauges gauges;
  for (const proto::Slowness resource : {proto::SLOW_LINK, proto::SLOW_DISK, proto::SLOW_CORES}) {
    gauges[resource] = std::make_unique<sim::FakeGauge>(resource);
  }
  return gauges;
}

}  // namespace gangway::agent
