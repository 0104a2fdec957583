#include "agent/staging/destination_pass.h"

#include <numeric>

#include "transfer/wire.h"

namespace gangway::agent {
namespace {

// Stands for a guest's memory, of which it keeps only the hashes.
class HashSink : public transfer::PageSink {
 public:
  HashSink(dedup::DedupSession& session, std::shared_ptr<dedup::StagedGuest> guest)
      : session_(session), guest_(std::move(guest)), table_(guest_->layout()->size()) {}

  std::string_view isolated_tenant() const override { return guest_->owner().dedup_domain(); }
  const page::DigestTable& table() const override { return table_; }
  void write(std::span<const PageNumber> pages, Bytes /*bytes*/,
             std::span<const page::Hashes> hashes) override {
    for (size_t i = 0; i < pages.size(); ++i) table_.set(pages[i], hashes[i]);
  }
  void read(std::span<const PageNumber> pages, MutableBytes into) const override {
    std::ranges::fill(into.first(pages.size() * kPageSize), 0);
  }
  std::shared_ptr<dedup::ResidentMemory> as_resident() const override { return nullptr; }
  std::shared_ptr<dedup::StagedGuest> as_staged() const override { return guest_; }

  Task<Reader> reader_of(std::span<const PageNumber> bases) const override {
    const page::Fingerprinter fingerprinter = session_.fingerprinter(isolated_tenant(), 0);
    std::vector<page::Fingerprint> fingerprints;
    for (const PageNumber base : bases) fingerprints.push_back(fingerprinter(table_.digest(base)));
    dedup::IndexList all(bases.size());
    std::iota(all.begin(), all.end(), 0);
    bool damaged = false;
    absl::flat_hash_map<PageNumber, Buffer> loaded;
    for (const dedup::VerifiedPages& found : co_await session_.store().read(
             fingerprints, all, fingerprinter, Priority::kNormal, damaged)) {
      for (size_t k = 0; k < found.size(); ++k)
        loaded[bases[found.which[k]]] = found.bytes.slice(k * kPageSize, kPageSize);
    }
    co_return [this, loaded](std::span<const PageNumber> pages, MutableBytes into) {
      read(pages, into);
      for (size_t i = 0; i < pages.size(); ++i) {
        if (const auto base = loaded.find(pages[i]); base != loaded.end())
          page::copy_page(base->second.span(), page::page_at(into, i));
      }
    };
  }

 private:
  dedup::DedupSession& session_;
  const std::shared_ptr<dedup::StagedGuest> guest_;
  page::DigestTable table_;
};

proto::StagedOwner owner_of(const proto::StagedGuest& guest) {
  proto::StagedOwner owner;
  owner.set_guest(guest.guest());
  owner.set_source(guest.source());
  owner.set_dedup_domain(guest.dedup_domain());
  owner.set_uuid(guest.uuid());
  return owner;
}

// A guest's list takes its memory at once, however few of its pages will fit.
std::shared_ptr<dedup::StagedGuest> admit(dedup::StagedPages& staged,
                                          const dedup::StagingDisk& disk,
                                          const proto::StagedGuest& guest, size_t pages) {
  const proto::StagedOwner owner = owner_of(guest);
  const size_t most_in_use = std::min<size_t>(pages, guest.memory_bytes() / kPageSize);
  if (!staged.find_layout(owner, pages)) disk.check_memory(most_in_use * sizeof(page::Fingerprint));
  return staged.guest(owner, pages);
}

}  // namespace

DestinationPass::DestinationPass(std::shared_ptr<dedup::DedupSession> session,
                                 dedup::StagingDisk& disk, const proto::StagedGuest& guest,
                                 size_t pages, net::ConnectionPtr source)
    : peers_(session->peers()),
      disk_(disk),
      log_(session->staging_log()),
      staged_(session->store().staged()),
      guest_(admit(staged_, disk, guest, pages)),
      sink_(std::make_unique<HashSink>(*session, guest_)),
      receiver_(session, *sink_, transfer::Keeping::kStaged, std::move(source),
                "guest=" + guest.guest()) {}

Task<proto::Accepted> DestinationPass::accept(const proto::Offer& offer) {
  const auto pages =
      transfer::read_runs(offer.pages(), sink_->table().size(), transfer::kMaxPagesInOffer);
  offered_ += pages.size();
  co_await check_neighbours();
  const auto room = co_await disk_.reserve(pages.size() * kPageSize);
  staged_.introduce(log_, *guest_);
  co_return co_await receiver_.accept(offer);
}

// Neighbours index these pages, and may have less memory than this host. One that does not answer
// is about to lose its part of the index.
Task<> DestinationPass::check_neighbours() {
  constexpr size_t kPagesBetweenChecks = 16384;  // under 1 MiB of a neighbour's memory
  const Semaphore::Permit turn = co_await checking_.acquire();
  if (offered_ < next_check_) co_return;
  TaskGroup all;
  for (const std::string& host : peers_.names()) {
    if (host == peers_.own_name() || peers_.is_slow(host)) continue;
    all.start([this, host]() -> Task<> {
      const proto::CheckStagingRoom request;
      const auto error = co_await try_await(peers_.call<proto::Done>(host, request));
      if (error && error->kind() == Error::kNoRoom) throw Error(*error);
    });
  }
  co_await all.join();
  next_check_ = offered_ + kPagesBetweenChecks;
}

Task<> DestinationPass::finish() {
  staged_.introduce(log_, *guest_);  // a guest of zeros has had no offer
  co_await sync();
  guest_->losses_seen = losses_at_start_;
}

}  // namespace gangway::agent
