#include "rack/member.h"
#include "support/members.h"

namespace gangway::rack {
namespace {

TEST(Resignation, ASlowLeaderHandsItsRackOverAndLosesNoHost) {
  Members members;
  std::vector<Member*> hosts;
  for (const char* name : {"a1", "a2", "a3"}) {
    hosts.push_back(&members.member(name));
    spawn(name, hosts.back()->run());
    run_until([&] { return hosts[0]->find_host(name) != nullptr; });
  }
  const auto leader = [&] { return members.ledger.leaders["a"].record().host(); };
  ASSERT_EQ(leader(), "a1");

  hosts[1]->set_slowness(proto::SLOW_DISK);
  run_until([&] { return hosts[0]->is_slow("a2"); });
  hosts[1]->set_slowness(proto::NOT_SLOW);
  run_until([&] { return !hosts[0]->is_slow("a2"); });
  hosts[0]->set_slowness(proto::SLOW_DISK);  // which a leader does not use
  run_until([&] { return hosts[1]->is_slow("a1"); });
  hosts[0]->set_slowness(proto::NOT_SLOW);
  run_until([&] { return !hosts[1]->is_slow("a1"); });
  EXPECT_EQ(leader(), "a1");

  hosts[0]->set_slowness(proto::SLOW_CORES);
  run_until([&] { return leader() != "a1"; });
  proto::RackReport report;
  run_until([&] {
    const net::ConnectionPtr followed = hosts[0]->leader();
    return followed && followed->peer().name == leader();
  });
  while (!report.hosts_complete()) {
    proto::RackReport latest = members.sync_rack("a", proto::SyncRack());
    if (latest.hosts_unchanged()) *latest.mutable_hosts() = report.hosts();
    report = latest;
  }
  ASSERT_EQ(report.hosts_size(), 3);
  EXPECT_EQ(report.hosts(0).slow(), proto::SLOW_CORES);
}

}  // namespace
}  // namespace gangway::rack
