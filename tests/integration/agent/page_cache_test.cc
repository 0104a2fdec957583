// Transfers that build no image, as those of domains. The test plays the move at both ends.
#include <sys/mman.h>

#include "base/memory_limit.h"
#include "dedup/service.h"
#include "replication/service.h"
#include "support/members.h"
#include "support/pages.h"
#include "transfer/buffer_sink.h"
#include "transfer/page_receiver.h"
#include "transfer/page_sender.h"

namespace gangway::transfer {
namespace {

constexpr size_t kPages = 600;
const std::string kContent = pages_from(1, kPages);

class Source : public PageSource {
 public:
  explicit Source(const std::string& content) : stale_(content.size() / kPageSize) {
    write(content);
  }
  void write(const std::string& content) {
    stale_.set();
    memory_.write(page::members_of(stale_), as_bytes(content), page::hash_pages(as_bytes(content)));
  }

  std::string_view tenant() const override { return ""; }
  std::string_view isolated_tenant() const override { return ""; }
  const page::DigestTable& table() const override { return memory_.table(); }
  const page::PageSet& stale() const override { return stale_; }
  void mark_stale(std::span<const PageNumber> /*pages*/) override {}
  Task<std::vector<PageNumber>> rehash(std::span<const PageNumber> pages,
                                       Priority /*priority*/) override {
    for (const PageNumber page : pages) stale_.reset(page);
    co_return std::vector(pages.begin(), pages.end());
  }
  void read(std::span<const PageNumber> pages, MutableBytes into) const override {
    memory_.read(pages, into);
  }

 private:
  page::PageSet stale_;
  BufferSink memory_{"", stale_.size()};
};

// A sink that lends its pages, as a guest's memory does.
class Guest : public BufferSink, public dedup::ResidentMemory {
 public:
  explicit Guest(size_t pages) : BufferSink("", pages) {}
  std::string content() const { return std::string(as_text(bytes().span())); }
  void overwrite() const { std::ranges::fill(bytes().span(), 0); }

  std::string_view isolated_tenant() const override { return ""; }
  std::shared_ptr<ResidentMemory> as_resident() const override { return self_; }
  Task<> visit_hashes(Visitor /*visit*/) override { co_return; }
  std::shared_ptr<const void> pin() const override { return self_; }
  void read(std::span<const PageNumber> pages, MutableBytes into) const override {
    BufferSink::read(pages, into);
  }

 private:
  const std::shared_ptr<ResidentMemory> self_{this, [](auto*) {}};
};

// Gives the same files to every cache.
struct OneCachesFiles : dedup::CacheHolder {
  std::set<std::string> left() const override { return {}; }
  Task<dedup::CacheFiles> open(std::string /*gang*/) override { co_return files; }
  void hold(const std::string& /*gang*/, const dedup::CacheFiles& /*files*/) override {}
  void drop(const std::string& /*gang*/) override {}

  dedup::CacheFiles files{std::make_shared<File>(::memfd_create("pages", MFD_CLOEXEC)),
                          std::make_shared<File>(::memfd_create("labels", MFD_CLOEXEC))};
};

class PageCacheTest : public testing::TestWithParam<uint64_t> {
 protected:
  struct Host {
    rack::Member& member;
    vault::Vault& vault;
    dedup::CacheBudget& budget;
    dedup::Service& dedup;
  };
  struct Transfer {
    Source& source;
    Guest& guest;
    std::shared_ptr<PageSender> sender;
    std::shared_ptr<PageReceiver> receiver;
    std::string ticket_key;

    uint64_t crossed() const { return sender->counts().crossed(); }
    void send(const std::string& content) const {
      source.write(content);
      result_of(sender->send());
      result_of(sender->all_accepted());
      EXPECT_THAT(differing_pages(guest.content(), content), testing::IsEmpty());
    }
  };

  PageCacheTest() {
    gang_.set_id("gang");
    gang_.set_fingerprint_bytes(8);
    gang_.set_copies(2);
    gang_.set_compress(true);
    for (const std::string name : {"a1", "b1", "b2", "b3"}) start(name);
    proto::SyncRack request;
    request.set_cap_bits_per_second(10'000'000'000);
    *request.add_gangs() = gang_;
    for (const std::string rack : {"a", "b"}) members_.sync_rack(rack, request);
    for (const std::string name : {"b1", "b2", "b3"})
      run_until([&] { return hosts_.at(name).member.view().hosts_size() == 3; });
  }

  void start(const std::string& name) {
    rack::Member& member = members_.member(name);
    auto& vault = forever<vault::Vault>(members_.scratch / name);
    auto& budget = forever<dedup::CacheBudget>();
    budget.own_bytes = GetParam();
    budget.holder = &forever<OneCachesFiles>();
    auto& dedup =
        forever<dedup::Service>(vault, member, "", [] { return dedup::Residents(); }, budget);
    replication::serve(vault, member, std::bind_front(&dedup::Service::note_mirrored, &dedup));
    PageSender::route(member.network().router());
    member.network().router().on<proto::Offer>(
        net::Allow::kHosts,
        [](auto& offer, net::Call& call) { return move_of<PageReceiver>(call)->accept(offer); });
    hosts_.emplace(name, Host{member, vault, budget, dedup});
    spawn(name, member.run());
  }

  Transfer bring(const std::string& to, const std::string& content, MoveId move_id = {}) {
    const Transfer transfer = open(to, content, move_id);
    transfer.send(content);
    return transfer;
  }
  Transfer open(const std::string& to, const std::string& content, MoveId move_id = {}) {
    const Host& host = hosts_.at(to);
    rack::Member& from = hosts_.at("a1").member;
    auto source = std::make_unique<Source>(content);
    Transfer transfer{*source, forever<Guest>(content.size() / kPageSize)};
    const auto session = result_of(host.dedup.session("gang"));
    result_of(replication::unlock(host.vault, host.member.ledger(), "gang"));
    proto::OpenedMove& move = *members_.ledger.guests[to].mutable_move();
    move.set_gang("gang");
    move.set_destination(to);
    const auto access =
        result_of(hosts_.at(to == "b1" ? "b2" : "b1").member.permissions().get_new("gang"));
    const std::string key =
        std::ranges::find(access->hosts(), to, &proto::GangAccess::Host::name)->ticket_key();

    // The destination dials, and its first call shows the source its end of the connection.
    const auto to_source = result_of(host.member.network().dial("a1", from.network().address()));
    if (!std::exchange(is_listening_, true)) {
      from.network().router().on<proto::BeginMove>(
          net::Allow::kHosts, [this](auto&, net::Call& call) -> Task<proto::Done> {
            to_destination_ = call.connection;
            co_return proto::Done();
          });
    }
    result_of(to_source->call<proto::Done>(proto::BeginMove()));
    transfer.sender =
        std::make_shared<PageSender>(std::move(source), gang_, key, from, to_destination_,
                                     std::make_shared<dedup::CoreTransferLog>(), context_);
    transfer.receiver =
        std::make_shared<PageReceiver>(session, transfer.guest, Keeping::kCache, to_source, "");
    transfer.receiver->note_move(move_id);
    to_destination_->state<std::weak_ptr<PageSender>>() = transfer.sender;
    to_source->state<std::weak_ptr<PageReceiver>>() = transfer.receiver;
    transfer.ticket_key = key;
    return transfer;
  }

  dedup::PageCache& cache_of(const std::string& host) {
    return result_of(hosts_.at(host).dedup.session("gang"))->cache();
  }
  // What that host's next daemon would have, without the logs. Its present one must be idle.
  std::shared_ptr<dedup::DedupSession> next_session_of(const std::string& name) {
    const Host& host = hosts_.at(name);
    const auto present = result_of(host.dedup.session("gang"));
    result_of(present->cache().wait_for_room());
    auto& budget = forever<dedup::CacheBudget>();
    budget.own_bytes = kGiB;
    budget.holder = host.budget.holder;
    return std::make_shared<dedup::DedupSession>(
        gang_, forever<vault::Vault>(members_.scratch / "next"), host.member, present->peers(),
        present->arrivals_log(), budget, host.dedup.staging_disk(),
        std::make_shared<dedup::SharedResidents>(gang_, present->peers(),
                                                 [] { return dedup::Residents(); }));
  }
  static size_t pages_found(dedup::DedupSession& session, const std::string& content) {
    const page::Fingerprinter fingerprinter = session.fingerprinter("", 0);
    std::vector<page::Fingerprint> fingerprints;
    for (const page::Hashes& hashes : page::hash_pages(as_bytes(content)))
      fingerprints.push_back(fingerprinter(hashes.digest));
    IndexList all(fingerprints.size());
    std::iota(all.begin(), all.end(), 0);
    bool damaged = false;
    size_t found = 0;
    for (const auto& pages : result_of(
             session.store().read(fingerprints, all, fingerprinter, Priority::kNormal, damaged)))
      found += pages.size();
    return found;
  }
  static std::string patched(char value) {
    std::string content = kContent;
    for (size_t page = 0; page < kPages; ++page)
      content.replace(page * kPageSize + 1000, 8, 8, value);
    return content;
  }

  Members members_;
  proto::Gang gang_;
  std::map<std::string, Host> hosts_;
  bool is_listening_ = false;
  net::ConnectionPtr to_destination_;
  std::weak_ptr<SenderContext> context_;
};

TEST_P(PageCacheTest, SuppliesEveryVersionOfAPageThatItsGuestHasOverwritten) {
  constexpr char kVersions = vault::kMaxPatchesOnPage + 2;
  const Transfer first = bring("b1", kContent);
  for (char version = 0; version < kVersions; ++version) first.send(patched(version));
  EXPECT_EQ(first.sender->counts().crossed_as_delta(), kVersions * kPages);
  first.guest.overwrite();
  EXPECT_EQ(bring("b2", kContent).crossed(), 0);
  for (char version = 0; version < kVersions; ++version)
    EXPECT_EQ(bring(version % 2 == 0 ? "b1" : "b3", patched(version)).crossed(), 0);
}

TEST_P(PageCacheTest, KeepsOnlyWhatCrossedAndWritesOnlyWhatDoesNotFit) {
  bring("b1", kContent);
  bring("b2", kContent);
  EXPECT_EQ(cache_of("b2").writer(), nullptr);
  result_of(cache_of("b1").wait_for_room());
  EXPECT_LE(hosts_.at("b1").budget.held_bytes, GetParam());
  EXPECT_EQ(cache_of("b1").writer()->log()->frames_put() > 0, GetParam() < kContent.size());
  EXPECT_FALSE(cache_of("b1").writer()->is_mirrored());
}

TEST_P(PageCacheTest, GivesBackWhatItBorrowedWhenGuestsNeedIt) {
  dedup::CacheBudget& budget = hosts_.at("b1").budget;
  auto& spare = forever<uint64_t>(kGiB);
  budget.own_bytes = kPageSize;
  budget.spare_bytes = [&spare] { return spare; };
  const auto borrowed = [&] { return budget.held_bytes + budget.idle_bytes; };
  bring("b1", kContent).guest.overwrite();
  EXPECT_GT(borrowed(), kContent.size() / 2);
  spare = 0;
  run_until([&] { return borrowed() == 0; });
  EXPECT_EQ(bring("b2", kContent).crossed(), 0);
}

TEST_P(PageCacheTest, SpillsEarlyOnlyIfThePlanWillNotFit) {
  dedup::CacheBudget& budget = hosts_.at("b1").budget;
  budget.spare_bytes = [] { return 4 * kGiB; };
  dedup::PageCache& cache = cache_of("b1");
  proto::Intake planned;
  planned.set_memory_bytes(kGiB);
  planned.set_pulled_bytes(3 * kGiB);
  cache.note_arrival(kGiB, planned);
  bring("b1", kContent);
  EXPECT_EQ(cache.writer()->log()->frames_put(), 0);
  planned.set_memory_bytes(4 * kGiB);
  cache.note_arrival(0, planned);
  run_until([&] { return cache.has_spilled_all(); });
}

TEST_P(PageCacheTest, AHostThatIsShortOfMemoryPullsForFewerOffers) {
  constexpr size_t kOffers = 6;  // of 1 MiB each
  constexpr size_t kEach = vault::kMaxPagesInFrame;
  const Host& host = hosts_.at("b1");
  result_of(replication::unlock(host.vault, host.member.ledger(), "gang"));
  const auto source =
      result_of(host.member.network().dial("a1", hosts_.at("a1").member.network().address()));
  BufferSink sink("", kOffers * kEach);
  PageReceiver receiver(result_of(host.dedup.session("gang")), sink, Keeping::kCache, source, "");
  size_t pulling = 0, most = 0;
  bool may_answer = false;
  CondVar changed;
  const auto pull = [&](const proto::Pull&) -> Task<net::WithPayload<proto::Pulled>> {
    most = std::max(most, ++pulling);
    co_await changed.until([&] { return may_answer; });
    --pulling;
    co_return net::WithPayload<proto::Pulled>();
  };
  receiver.pull_with({pull, [](const proto::PullAck&) {}});
  const auto most_pulls = [&](size_t awaited) {
    size_t offered = most = 0;
    may_answer = false;
    TaskGroup offers;
    offers.start(for_each_index(kOffers, kOffers, [&](size_t i) -> Task<> {
      std::vector<PageNumber> pages(kEach);
      std::iota(pages.begin(), pages.end(), i * kEach);
      proto::Offer offer;
      write_runs(pages, *offer.mutable_pages());
      offer.set_fingerprints(std::string(8 * kEach, 'f'));
      ++offered;
      co_await receiver.accept(offer);
    }));
    run_until([&] { return offered == kOffers && pulling >= awaited; });
    may_answer = true;
    changed.notify();
    result_of(offers.join());
    return most;
  };
  limit_queues_by(private_memory_bytes());
  EXPECT_EQ(most_pulls(2), 2);
  limit_queues_by(UINT64_MAX);
  EXPECT_EQ(most_pulls(kOffers), kOffers);
}

TEST_P(PageCacheTest, ADiskThatTakesNothingMattersOnlyOnceMemoryIsFull) {
  const Path directory = hosts_.at("b1").vault.directory();
  std::filesystem::remove(directory);
  const Transfer transfer = bring("b1", zero_pages(kPages));
  const auto send_much = [&] {
    for (size_t round = 1; round <= 20; ++round) transfer.send(pages_from(round * kPages, kPages));
  };
  if (GetParam() < kContent.size()) {
    EXPECT_THAT(send_much, testing::ThrowsMessage<Error>(testing::HasSubstr(directory.string())));
  } else {
    send_much();
    EXPECT_EQ(bring("b2", pages_from(kPages, kPages)).crossed(), 0);
  }
}

TEST_P(PageCacheTest, ThoseWhoFetchedStandInForAHolderThatHasLostAll) {
  const Transfer first = bring("b1", kContent);
  const Transfer second = bring("b2", kContent);
  first.guest.overwrite();
  cache_of("b1").stop();
  const Transfer third = bring("b3", kContent);
  EXPECT_EQ(third.crossed(), 0);
  second.guest.overwrite();
  third.guest.overwrite();
  EXPECT_EQ(bring("b3", kContent).crossed(), kPages);
}

TEST_P(PageCacheTest, APageIsReadBackWhereverItCameFromAndCrossesNoMore) {
  for (const std::string host : {"b1", "b1", "b2"}) {
    const Transfer transfer = bring(host, kContent);
    const uint64_t crossed = transfer.crossed();
    transfer.guest.overwrite();
    std::array<uint8_t, kPageSize> page{};
    result_of(transfer.receiver->read_back(7, page));
    EXPECT_EQ(as_text(page), kContent.substr(7 * kPageSize, kPageSize));
    EXPECT_EQ(transfer.crossed(), crossed);
  }
}

TEST_P(PageCacheTest, ACordonedHostHandsItsPagesToANeighbour) {
  {
    const Transfer transfer = bring("b1", kContent);
    transfer.send(patched(1));
    transfer.guest.overwrite();
  }
  const auto is_needed = [&] {
    proto::LastWork work;
    hosts_.at("b1").dedup.list_logs(work);
    return std::ranges::any_of(work.logs(), [](auto& log) { return log.whole_on_size() < 2; });
  };
  EXPECT_TRUE(is_needed());
  members_.ledger.cordoned.insert("b1");
  hosts_.at("b1").member.permissions().renew("gang");
  run_until([&] { return !is_needed(); });
  cache_of("b1").stop();
  EXPECT_EQ(bring("b3", patched(1)).crossed(), 0);
}

TEST_P(PageCacheTest, AWithdrawnMovesPagesAreSuppliedByNeitherItsHostNorAMirror) {
  bring("b1", kContent, MoveId{7});
  members_.ledger.cordoned.insert("b1");  // so that its cache gets a mirror
  hosts_.at("b1").member.permissions().renew("gang");
  const auto session_of = [&](const char* host) {
    return result_of(hosts_.at(host).dedup.session("gang"));
  };
  const auto first_page =
      session_of("b1")->fingerprinter("", 0)(page::hash_pages(as_bytes(kContent)).at(0).digest);
  const auto holders = [&] {
    return std::ranges::count_if(std::array{"b1", "b2", "b3"}, [&](const char* host) {
      return session_of(host)->store().has(first_page);
    });
  };
  const std::array sessions{session_of("b2"), session_of("b3")};
  run_until(
      [&] { return sessions[0]->store().has(first_page) || sessions[1]->store().has(first_page); });
  EXPECT_EQ(holders(), 2);

  proto::Gang::Withdrawal withdrawal;
  withdrawal.set_move(7);
  withdrawal.set_destination("b1");
  for (const char* host : {"b1", "b2", "b3"}) session_of(host)->withdraw(withdrawal);
  EXPECT_EQ(holders(), 0);
  EXPECT_EQ(bring("b3", kContent).crossed(), kPages);
}

TEST_P(PageCacheTest, AWithdrawalLeavesOtherMovesPages) {
  bring("b1", kContent, MoveId{7});
  const std::string other = pages_from(5000, kPages);
  bring("b1", other, MoveId{8}).guest.overwrite();
  proto::Gang::Withdrawal withdrawal;
  withdrawal.set_move(7);
  withdrawal.set_destination("b1");
  result_of(hosts_.at("b1").dedup.session("gang"))->withdraw(withdrawal);
  EXPECT_EQ(bring("b3", other).crossed(), 0);
}

TEST_P(PageCacheTest, TheNextDaemonFindsWhatHadNotSpilled) {
  bring("b1", kContent).send(patched(1));
  if (GetParam() < kContent.size()) {
    hosts_.at("b1").budget.own_bytes = 0;
    const dedup::PageCache& cache = cache_of("b1");
    run_until([&] { return cache.has_spilled_all(); });
  }
  const auto next = next_session_of("b1");
  result_of(next->start());
  for (const std::string& content : {kContent, patched(1)})
    EXPECT_EQ(pages_found(*next, content), GetParam() < kContent.size() ? 0 : kPages);
}

TEST_P(PageCacheTest, TheNextDaemonBelievesNoTornPage) {
  hosts_.at("b1").budget.own_bytes = kGiB;
  bring("b1", kContent);
  const auto& files = static_cast<OneCachesFiles*>(hosts_.at("b1").budget.holder)->files;
  files.pages->write_at(1000, as_bytes("torn"));
  const auto next = next_session_of("b1");
  result_of(next->start());
  EXPECT_LT(pages_found(*next, kContent), kPages);
  EXPECT_GE(pages_found(*next, kContent), kPages - vault::kMaxPagesInFrame);
}

TEST_P(PageCacheTest, TheNextDaemonSuppliesNoPageOfAWithdrawnMove) {
  hosts_.at("b1").budget.own_bytes = kGiB;
  bring("b1", kContent, MoveId{7});
  proto::Gang::Withdrawal withdrawal;
  withdrawal.set_move(7);
  withdrawal.set_destination("b1");
  for (const bool is_told_first : {false, true}) {
    const auto next = next_session_of("b1");
    if (is_told_first) next->withdraw(withdrawal);
    result_of(next->start());
    EXPECT_EQ(pages_found(*next, kContent), is_told_first ? 0 : kPages);
    next->withdraw(withdrawal);
    EXPECT_EQ(pages_found(*next, kContent), 0);
  }
}

TEST_P(PageCacheTest, TheRecordOfACrossingWaitsOnlyIfAnotherHasJustGone) {
  bring("b1", kContent);
  const auto session = result_of(hosts_.at("b1").dedup.session("gang"));
  const auto records = std::make_shared<dedup::RecordWriter>(session->writer());
  const vault::Log& log = *session->writer()->log();
  const size_t before = log.frames_put();
  records->add({1, vault::Origin::kCore, dedup::share_fingerprints({1, 2, 3})}, {});
  EXPECT_EQ(log.frames_put(), before + 1);
}

TEST_P(PageCacheTest, TheLargestOfferIsGatheredFromThisHostOrANeighbour) {
  const std::string content = pages_from(1, kMaxPagesInOffer);
  bring("b1", content).guest.overwrite();
  for (const std::string host : {"b2", "b1"}) {
    const Transfer transfer = open(host, content);
    const page::Fingerprinter fingerprinter(gang_.secret(), gang_.fingerprint_bytes(), "");
    const OfferNamer namer{transfer.source.table(), fingerprinter, 0, transfer.ticket_key,
                           page::Prover(fingerprinter, "a1", host)};
    NamedPages named = namer.name(page::members_of(transfer.source.stale()));
    named.offer.set_fingerprints(write_fingerprints(named.fingerprints, gang_.fingerprint_bytes()));
    const proto::Accepted accepted = result_of(transfer.receiver->accept(named.offer));
    EXPECT_EQ(accepted.found_on_host() + accepted.found_in_rack(), kMaxPagesInOffer);
    EXPECT_THAT(differing_pages(transfer.guest.content(), content), testing::IsEmpty());
  }
}

INSTANTIATE_TEST_SUITE_P(, PageCacheTest, testing::Values(kGiB, 16 * kPageSize));

}  // namespace
}  // namespace gangway::transfer
