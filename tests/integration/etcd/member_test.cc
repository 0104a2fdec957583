// What a supervisor keeps beside its etcd: the seal, and the revocation list.
#include "etcd/supervisor/member.h"

#include "support/scratch.h"
#include "support/store_cluster.h"

namespace gangway::etcd {
namespace {

using Role = net::Identity::Role;

class Seal : public testing::Test {
 protected:
  Seal() {
    create_directories(scratch_ / "disk/store/etcd/member/wal");
    create_directories(service_);
  }

  // Plays a supervisor whose etcd catches up, and ends. Returns whether it found the disk current.
  bool run_supervisor(const Path& run_dir) {
    const SupervisorSettings settings{
        .data_dir = scratch_ / "disk", .run_dir = run_dir, .tls = tls_, .boot_id = "1"};
    Member member(settings, {});
    const bool was_current = member.files().is_current();
    const StoreDirectory::Seal seal = member.files().next_seal();
    StoreDirectory::break_seal(seal);
    member.note_caught_up();
    seal.file.write_at(0, as_bytes(seal.text));
    return was_current;
  }

  const Scratch scratch_;
  const Path service_ = scratch_ / "run";
  const Path by_hand_;
  const Path seal_ = scratch_ / "disk/store/etcd/seal";
  const net::TlsFiles tls_ =
      ca::Authority::create(scratch_ / "certs").issue({"c0", Role::kControl}, {"127.0.0.1"});
};

TEST_F(Seal, HoldsWhenASupervisorIsRunByHandAndThenAsAService) {
  EXPECT_FALSE(run_supervisor(service_));
  EXPECT_TRUE(run_supervisor(by_hand_));
  EXPECT_TRUE(run_supervisor(service_));
}

TEST_F(Seal, ShowsARollbackToASupervisorThatIsRunByHand) {
  run_supervisor(service_);
  const std::string old = read_file(seal_);
  run_supervisor(service_);
  replace_file(seal_, old);
  EXPECT_FALSE(run_supervisor(by_hand_));
}

TEST_F(Seal, NeedsNoDirectoryOfAServiceThatHasNotRunInThisBoot) {
  run_supervisor(service_);
  remove_all(service_);
  run_supervisor(by_hand_);
  EXPECT_TRUE(run_supervisor(by_hand_));
}

// A write that fails stands for the supervisor's death at that write.
TEST_F(Seal, HoldsIfASupervisorDiesAsItsMemberCatchesUp) {
  run_supervisor(service_);
  create_directories(scratch_ / "disk/store/current.new/obstacle");
  StoreDirectory files(scratch_ / "disk/store", service_, "1");
  EXPECT_NO_THROW(files.note_caught_up());
  EXPECT_TRUE(files.is_current());
}

TEST(NotedVoters, AreForgottenIfAnyBitFlips) {
  const Scratch scratch;
  create_directory(scratch / "etcd");
  StoreDirectory files(scratch / "", {}, "1");
  const std::set<std::string> names{"c0", "c1", "c2"};
  scratch.write("etcd/voters", "c0\nc1\nc2\n");  // as an earlier release wrote them
  EXPECT_EQ(files.voters(), names);
  files.note_voters(names);
  EXPECT_EQ(files.voters(), names);
  const std::string sound = read_file(scratch / "etcd/voters");
  for (size_t bit = 0; bit < 8 * sound.size(); ++bit) {
    std::string damaged = sound;
    damaged[bit / 8] ^= 1 << bit % 8;
    scratch.write("etcd/voters", damaged);
    EXPECT_THAT(files.voters(), testing::IsEmpty()) << bit;
  }
}

TEST(TrustedAuthority, IsOnlyTheIssuerOfControlHostsInAWholeChain) {
  const Scratch scratch;
  const net::TlsFiles tls =
      ca::Authority::create(scratch / "certs").issue({"c0", Role::kControl}, {"127.0.0.1"});
  const std::string issuer = read_file(scratch / "certs/control-ca.pem");
  const std::string above = read_file(tls.authority), chain = read_file(tls.certificate);
  const std::string own = chain.substr(0, chain.size() - issuer.size());
  for (const std::string& whole : {own + issuer + above, own + above + issuer}) {
    replace_file(tls.certificate, whole);
    const SupervisorSettings settings{.data_dir = scratch / "disk", .tls = tls};
    const Member member(settings, {});
    EXPECT_EQ(read_file(scratch / "disk/store/authority.pem"), issuer);
  }
}

// The release before this one wrote no seal.
TEST(Supervisor, AnUpgradeWithAMemberDownLosesNothingOnceThatIsAbandoned) {
  StoreCluster cluster(3);
  run([&]() -> Task<> {
    co_await cluster.healthy(3);
    cluster.cut_power(2);
    co_await cluster.put("key", "kept");
    for (const int member : {0, 1}) {
      cluster.kill(member);
      cluster.wait_until_disk_is_unused(member);
      remove(cluster.disk(member) / "store/etcd/seal");
    }
    for (const int member : {0, 1}) cluster.start(member, "c2");
    EXPECT_EQ(co_await cluster.get("key", 120s), "kept");
  });
}

// With a third member down, one whose disk is in doubt would stop the store.
TEST(Supervisor, AMemberThatIsKilledAsItStartsEtcdKeepsItsVote) {
  StoreCluster cluster(3);
  run([&]() -> Task<> {
    co_await cluster.healthy(3);
    cluster.cut_power(2);
    co_await cluster.put("key", "kept");
    cluster.kill(1);
    const Path trap = cluster.disk(1) / "store/etcd/seal.fatal";
    replace_file(trap, "");
    cluster.start(1);
    cluster.wait_until_dead(1);
    remove(trap);
    cluster.start(1);
    EXPECT_EQ(co_await cluster.get("key"), "kept");
  });
}

// Each try is a new connection.
Task<bool> comes_to_admit(StoreCluster& cluster, net::Credentials& caller, bool expected) {
  for (const Time deadline = now() + 30s; now() < deadline; co_await sleep(200ms)) {
    Client& client = StoreCluster::forever<Client>(caller, cluster.members());
    if ((co_await client.health()).at(0).voting == expected) co_return true;
  }
  co_return false;
}

// As while the authority is being replaced.
TEST(Supervisor, EtcdRefusesACertificateThatOnlyTheSecondListRevokes) {
  const Scratch scratch;
  const std::string other = read_file(ca::Authority::create(scratch / "other").revocation_list());
  StoreCluster cluster(1);
  run([&]() -> Task<> {
    co_await cluster.healthy(1);
    net::Credentials& good = cluster.credentials({"good", Role::kControl});
    net::Credentials& former = cluster.credentials({"former", Role::kControl});
    const Path list = cluster.authority().revocation_list();
    const std::string without = read_file(list);
    cluster.authority().revoke("former");
    const std::string with = read_file(list);

    for (const std::string& lists : {other + with, with + other, with, "# A comment\n" + with}) {
      replace_file(list, other + without);
      EXPECT_TRUE(co_await comes_to_admit(cluster, former, true));
      replace_file(list, lists);
      EXPECT_TRUE(co_await comes_to_admit(cluster, former, false));
      EXPECT_TRUE(co_await comes_to_admit(cluster, good, true));
    }
  });
}

}  // namespace
}  // namespace gangway::etcd
