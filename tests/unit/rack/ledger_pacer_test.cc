#include "rack/ledger_pacer.h"

#include "ledger/rules/reserve.h"
#include "ledger/server/pieces.h"
#include "proto/rack.pb.h"
#include "support/members.h"

namespace gangway::rack {
namespace {

using ledger::Urgent;

// A host whose rack has no leader, and a control host that has its assignments.
class LedgerPacerTest : public testing::Test {
 protected:
  LedgerPacerTest() {
    client_.pacer = &pacer_;
    control_.router().on<proto::ListAssignments>(
        net::Allow::kHosts, [this](auto&, net::Call& call) -> Task<proto::HostAssignments> {
          proto::CallTerms terms;
          terms.ParseFromArray(call.payload.data(), static_cast<int>(call.payload.size()));
          proto::HostAssignments reply = assignments_;
          proto::StoreStamp stamp;
          ledger::fit_to_terms(terms, reply, stamp);
          call.reply_payload = Buffer::copy_of(as_bytes(stamp.SerializeAsString()));
          sent_.emplace_back(now(), reply.ByteSizeLong() + stamp.ByteSizeLong());
          if (sent_.size() == change_after_) assignments_.set_open_gangs(0, "changed");
          co_return reply;
        });
    for (int i = 0; i < 14; ++i) assignments_.add_open_gangs(std::string(1000, 'a' + i));
  }
  Task<LedgerPacer::Grant> acquire(Urgent urgent, uint64_t bytes) {
    LedgerPacer::Ask ask;
    ask.urgent = urgent;
    ask.cost = [bytes] { return ledger::CallBytes{bytes, bytes}; };
    return pacer_.acquire(ask);
  }
  std::string read() { return result_of(client_.assignments()).SerializeAsString(); }

  Members members_;
  net::Network& control_ = members_.join({"other", net::Identity::Role::kControl});
  LedgerPacer& pacer_ = forever<LedgerPacer>();
  ledger::Client& client_ =
      forever<ledger::Client>(members_.host("a1"), std::vector{control_.address()});
  proto::HostAssignments assignments_;
  size_t change_after_ = 0;  // so many replies
  std::vector<std::pair<Time, size_t>> sent_;
};

TEST_F(LedgerPacerTest, LongReplyComesInPiecesWithinTheShareAndOnlyOnce) {
  change_after_ = 2;
  const std::string first = read();
  EXPECT_EQ(first, assignments_.SerializeAsString());
  for (const auto& [begin, ignored] : sent_) {
    size_t in_a_second = 0;
    for (const auto& [time, bytes] : sent_) {
      if (time >= begin && time < begin + 1s) in_a_second += bytes;
    }
    EXPECT_LE(in_a_second, ledger::kHostShare);
  }

  sent_.clear();
  EXPECT_EQ(read(), first);
  ASSERT_FALSE(sent_.empty());
  for (const auto& [time, bytes] : sent_) EXPECT_LT(bytes, 100);

  assignments_.mutable_open_gangs()->DeleteSubrange(1, 13);
  EXPECT_EQ(read(), assignments_.SerializeAsString());
}

TEST_F(LedgerPacerTest, CallIsInDoubtFromAChangeOfLeaderUntilItEnds) {
  constexpr uint64_t kCall = 10 * ledger::kHostShare;
  auto& told = forever<std::optional<uint64_t>>();
  net::Network& leader = members_.host("a2");
  leader.router().on<proto::AskCallGrant>(
      net::Allow::kHosts,
      [](auto& ask, net::Call&) -> Task<proto::CallBytes> { co_return ask.bytes(); });
  leader.router().on<proto::Holdings>(net::Allow::kHosts,
                                      [&told](auto& holdings, net::Call&) -> Task<proto::Done> {
                                        told = holdings.in_doubt();
                                        co_return proto::Done();
                                      });
  const auto join = [&] {
    pacer_.use(result_of(members_.host("a3").dial("a2", leader.address())));
  };
  join();
  const LedgerPacer::Grant grant = result_of(acquire(Urgent::kNo, kCall));
  EXPECT_EQ(pacer_.in_doubt(), 0);
  join();
  EXPECT_EQ(pacer_.in_doubt(), kCall);
  grant.release({});
  run_until([&] { return told == 0; });
}

TEST_F(LedgerPacerTest, ReplyWithAnUnknownFieldCanBeReadAgain) {
  for (const int gangs : {14, 1}) {  // in pieces, and whole
    assignments_.Clear();
    for (int i = 0; i < gangs; ++i) assignments_.add_open_gangs(std::string(1000, 'a'));
    // It lies inside a record, so the bytes of the reply shift.
    proto::GuestRecord& guest = *assignments_.add_guests();
    guest.set_owner("a1");
    const std::string expected = assignments_.SerializeAsString();
    guest.GetReflection()->MutableUnknownFields(&guest)->AddFixed32(9999, 1);
    for (int i = 0; i < 3; ++i) EXPECT_EQ(read(), expected);
  }
}

TEST_F(LedgerPacerTest, LongRequestLeavesNoFasterThanTheShareAllows) {
  assignments_.Clear();
  client_.stored_gangs = [] { return std::set{std::string(2 * ledger::kHostShare + 1, 'g')}; };
  const Time began = now();
  read();
  ASSERT_FALSE(sent_.empty());
  EXPECT_GT(to_seconds(sent_.front().first - began), 2);
}

// As one that is cut off from the store does. It still answers check-ins, and so stays the first.
TEST_F(LedgerPacerTest, ControlHostThatHoldsTheShareWithoutAnsweringIsPassedOver) {
  net::Network& silent = members_.join({"silent", net::Identity::Role::kControl});
  silent.router().on<proto::ListAssignments>(net::Allow::kHosts,
                                             [](auto&, net::Call&) -> Task<proto::HostAssignments> {
                                               co_await sleep(1h);
                                               co_return proto::HostAssignments();
                                             });
  net::Network& host = members_.host("a2");
  std::vector addresses{control_.address(), control_.address()};
  addresses[std::hash<std::string>()("a2") % 2] = silent.address();
  auto& client = forever<ledger::Client>(host, addresses);
  client.pacer = &pacer_;
  // With this much asked for, each copy of the call needs all of the share.
  client.stored_gangs = [] { return std::set{std::string(ledger::kHostShare * 2 / 3, 'g')}; };
  assignments_.Clear();
  std::optional<Error> error;
  for (int tries = 0; tries < 4 && (tries == 0 || error); ++tries)
    error = result_of(try_await(client.assignments()));
  EXPECT_FALSE(error);
}

// Otherwise a rack at its lowest cap has little left for pages.
TEST_F(LedgerPacerTest, SmallCallTakesNoRoomBesideTheReserve) {
  net::Network& leader = members_.host("a3");
  auto& report = forever<std::optional<proto::ReleaseCall>>();
  leader.router().on<proto::AskCallGrant>(
      net::Allow::kHosts,
      [](auto& ask, net::Call&) -> Task<proto::CallBytes> { co_return ask.bytes(); });
  leader.router().on<proto::ReleaseCall>(net::Allow::kHosts,
                                         [&report](auto& told, net::Call&) -> Task<proto::Done> {
                                           report = told;
                                           co_return proto::Done();
                                         });
  pacer_.use(result_of(members_.host("a4").dial("a3", leader.address())));
  result_of(acquire(Urgent::kNo, 1000)).release({1000, 1000});
  run_until([&] { return report.has_value(); });
  EXPECT_EQ(report->granted().in() + report->extra().in(), 0);
  EXPECT_EQ(report->covered().in(), 1000);
}

TEST_F(LedgerPacerTest, OtherCallsLeaveRoomForAHandover) {
  const auto large = result_of(acquire(Urgent::kNo, 10 * ledger::kHostShare));
  bool went = false;
  spawn("asking", [&]() -> Task<> {
    co_await acquire(Urgent::kSoon, 1000);
    went = true;
  });
  result_of(acquire(Urgent::kYes, 4000)).release({});
  EXPECT_FALSE(went);
  large.release({});
  run_until([&] { return went; });
}

}  // namespace
}  // namespace gangway::rack
