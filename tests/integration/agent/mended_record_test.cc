#include "ledger/rules/restarts.h"
#include "support/small_cluster.h"

namespace gangway {
namespace {

TEST(MendedRecord, IsActedOnThoughItWasUnreadableWhenItsHostListedItsGuests) {
  SmallCluster cluster({"a1", "b1", "b2", "b3"});
  auto& guest = cluster.boot("a1", pages_from(1, 4));
  cluster.move(guest, "b1");
  guest.on("b1").state = ScriptedCopy::State::kDestroyed;
  int answers = 0;
  cluster.ledger.alter_assignments = [&](proto::HostAssignments& assignments) {
    assignments.clear_guests();
    assignments.set_is_incomplete(true);
    ++answers;
  };
  const proto::GuestRecord& record = cluster.ledger.guests[guest.name];
  cluster.ledger.write(guest.name, ledger::recover(record, cluster.ledger.hosts["b3"], random_id(),
                                                   ledger::Start::kRestore, 0));
  cluster.poke("b3");
  run_until([&] { return answers >= 2; });  // one for its guests, and one for its vault
  cluster.ledger.alter_assignments = {};
  run_until([&] { return record.state() == proto::GuestRecord::RUNNING; });
}

}  // namespace
}  // namespace gangway
