// A source host that says what it likes, in any order, to a real destination.
#include <random>

#include "page/delta.h"
#include "proto/dedup.pb.h"
#include "proto/move.pb.h"
#include "support/small_cluster.h"
#include "transfer/wire.h"

namespace gangway {
namespace {

class HostileSource : public testing::Test {
 protected:
  HostileSource() { cluster_.move(cluster_.boot("a1", pages_from(1, 10)), "b1"); }

  // Of a guest of its own, with the ledger's blessing.
  net::ConnectionPtr begin_a_move() {
    proto::BeginMove begin;
    begin.set_id(random_id());
    begin.set_guest(fmt::format("bait-{}", cluster_.ledger.guests.size()));
    bait_ = &ScriptedGuest::define(begin.guest(), zero_pages(1000));
    proto::GuestRecord& record = cluster_.ledger.guests[begin.guest()];
    record.mutable_definition()->set_name(begin.guest());
    record.mutable_definition()->set_memory_bytes(1000 * kPageSize);
    record.set_owner("a2");
    record.set_state(proto::GuestRecord::RUNNING);
    record.mutable_move()->set_id(begin.id());
    record.mutable_move()->set_gang(cluster_.gang.id());
    record.mutable_move()->set_destination("b1");
    const auto connection = result_of(source_.dial("b1", cluster_.ledger.hosts["b1"].address()));
    result_of(connection->call<proto::Done>(begin));
    return connection;
  }

  SmallCluster cluster_{{"a1", "b1", "b2"}};
  net::Network& source_ = cluster_.add_bare_host("a2");
  ScriptedGuest* bait_ = nullptr;
};

TEST_F(HostileSource, CannotMakeTheCountOfResendsTakeMemoryWithoutEnd) {
  constexpr size_t kTooManyNames = kGiB / 2 / sizeof(page::Fingerprint);
  size_t fingerprints = 0;
  source_.router().on<proto::ListSent>(
      net::Allow::kHosts, [&](auto& request, net::Call&) -> Task<proto::CoreTransfers> {
        proto::CoreTransfers reply;
        const uint64_t first = request.list().cursor();
        for (uint64_t id = first; id < first + 2048; ++id) {
          proto::CoreTransfers::Frame& frame = *reply.add_frames();
          frame.set_id(id);
          if (!request.list().only().empty()) frame.mutable_fingerprints()->Resize(256, id);
          fingerprints += frame.fingerprints_size();
        }
        if (fingerprints < kTooManyNames) reply.set_cursor(first + 2048);
        co_return reply;
      });
  EXPECT_EQ(cluster_.resends('b'), 0);
  EXPECT_LT(fingerprints, kTooManyNames);
}

// Each takes every processor.
TEST_F(HostileSource, CannotHaveMemoryCheckedManyTimesAtOnceOrInAPause) {
  const net::ConnectionPtr destination = begin_a_move();
  const auto prepare = [&]() -> Task<> {
    co_await destination->call<proto::Prepared>(proto::Prepare());
  };
  const auto pause = [&]() -> Task<> {
    co_await destination->call<proto::Verification>(proto::Pausing());
  };
  result_of(prepare());
  TaskGroup many;
  for (int i = 0; i < 1000; ++i) many.start(prepare());
  EXPECT_THAT([&] { result_of(many.join()); }, Fails(Error::kInvalid, "in the wrong phase"));
  result_of(pause());
  EXPECT_THAT([&] { result_of(prepare()); }, Fails(Error::kInvalid, "in the wrong phase"));
  EXPECT_THAT([&] { result_of(pause()); }, Fails(Error::kInvalid, "in the wrong phase"));
  destination->tell(proto::CancelSwitchover());
  result_of(prepare());
}

TEST_F(HostileSource, CannotSealAPauseThatItHasCancelled) {
  const net::ConnectionPtr destination = begin_a_move();
  result_of(destination->call<proto::Verification>(proto::Pausing()));
  destination->tell(proto::CancelSwitchover());
  EXPECT_THAT([&] { result_of(destination->call<proto::Done>(proto::Finalize())); },
              Fails(Error::kInvalid, "in the wrong phase"));
}

// This source is honest. The test plays it, since only the source knows when a reply is on its way.
TEST_F(HostileSource, ADeltaForAnInstanceThatHasJustDiedCrossesOnce) {
  const net::ConnectionPtr destination = begin_a_move();
  std::string page = pages_from(100, 1);
  int pulls = 0;
  source_.router().on<proto::Pull>(
      net::Allow::kHosts, [&](auto& pull, net::Call& call) -> Task<proto::Pulled> {
        proto::Pulled reply;
        if (++pulls == 2) {
          bait_->on("b1").state = ScriptedCopy::State::kDestroyed;
          bait_->on("b1").write_untracked(0, zero_pages(1));
          reply.set_deltas(pull.with_signature());
          reply.add_blocks(1);
          call.reply_payload = Buffer::copy_of(as_bytes(page.substr(0, page::kDeltaBlock)));
        } else {
          reply.set_whole(pull.wanted());
          reply.set_whole_bytes(kPageSize);
          call.reply_payload = Buffer::copy_of(as_bytes(page));
        }
        co_return reply;
      });
  const auto offer_page = [&] {
    const uint32_t size = cluster_.gang.fingerprint_bytes();
    const page::Fingerprinter fingerprinter(cluster_.gang.secret(), size, "");
    proto::Offer offer;
    offer.set_id(pulls + 1);
    transfer::write_runs(std::vector<PageNumber>{0}, *offer.mutable_pages());
    offer.set_fingerprints(transfer::write_fingerprints(
        std::vector{fingerprinter(page::sha256(as_bytes(page)))}, size));
    const auto call = [&]() -> Task<> { co_await destination->call<proto::Accepted>(offer); };
    result_of(try_await(call()));
  };
  offer_page();
  page[0] ^= 1;
  offer_page();
  ASSERT_EQ(pulls, 2);
  EXPECT_EQ(cluster_.arrivals('b', page), 1);
  EXPECT_EQ(cluster_.move(cluster_.boot("a1", page), "b2").stats().pages().crossed(), 0);
}

TEST_F(HostileSource, HarmsNothingByMessagesInAnyOrder) {
  proto::Offer zeros;
  zeros.add_zero_pages(0);
  zeros.add_zero_pages(1000);
  proto::Offer named;  // its pull will be refused
  named.add_pages(0);
  named.add_pages(1);
  named.set_fingerprints("12345678");
  proto::Prepare check_only;
  check_only.set_check_only(true);
  const std::vector<std::shared_ptr<google::protobuf::MessageLite>> messages{
      std::make_shared<proto::Offer>(zeros), std::make_shared<proto::Offer>(named),
      std::make_shared<proto::Prepare>(),    std::make_shared<proto::Prepare>(check_only),
      std::make_shared<proto::Pausing>(),    std::make_shared<proto::CancelSwitchover>(),
      std::make_shared<proto::PullAck>(),    std::make_shared<proto::Finalize>()};
  std::mt19937 random(1);
  for (int move = 0; move < 30; ++move) {
    const net::ConnectionPtr destination = begin_a_move();
    for (int i = 0; i < 30; ++i) {
      destination->tell(*messages[random() % messages.size()]);
      if (random() % 3 == 0) result_of(sleep(1ms));
    }
    destination->close("that will do");
  }
  const auto honest = cluster_.move(cluster_.boot("a1", pages_from(100, 10)), "b1");
  EXPECT_EQ(honest.outcome(), proto::MoveRecord::COMMITTED) << honest.reason();
  run_until([&] { return cluster_.ledger.moves.size() == 2 + 30; });
}

}  // namespace
}  // namespace gangway
