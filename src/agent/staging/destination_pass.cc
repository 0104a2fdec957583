#include "agent/staging/destination_pass.h"

#include <numeric>

#include "transfer/wire.h"

namespace gangway::agent {
namespace {

// Stands for a guest's memory, of which it keeps only the hashes.
class HashSink : public transfer::PageSink {
 public:
  HashSink(dedup::DedupSession& session, std::string isolated_tenant, size_t pages)
      : session_(session), isolated_tenant_(std::move(isolated_tenant)), table_(pages) {}

  std::string_view isolated_tenant() const override { return isolated_tenant_; }
  const page::DigestTable& table() const override { return table_; }
  void write(std::span<const PageNumber> pages, Bytes /*bytes*/,
             std::span<const page::Hashes> hashes) override {
    for (size_t i = 0; i < pages.size(); ++i) table_.set(pages[i], hashes[i]);
  }
  void read(std::span<const PageNumber> pages, MutableBytes into) const override {
    std::ranges::fill(into.first(pages.size() * kPageSize), 0);
  }
  std::shared_ptr<dedup::ResidentMemory> as_resident() const override { return nullptr; }

  Task<Reader> reader_of(std::span<const PageNumber> bases) const override {
    const page::Fingerprinter fingerprinter = session_.fingerprinter(isolated_tenant_, 0);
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
  const std::string isolated_tenant_;
  page::DigestTable table_;
};

}  // namespace

DestinationPass::DestinationPass(std::shared_ptr<dedup::DedupSession> session,
                                 dedup::StagingDisk& disk, const proto::StagedGuest& guest,
                                 size_t pages, net::ConnectionPtr source)
    : disk_(disk),
      log_(session->staging_log()),
      layout_(session->store().staged().layout(
          {guest.source(), guest.guest(), guest.dedup_domain()}, pages)),
      sink_(std::make_unique<HashSink>(*session, guest.dedup_domain(), pages)),
      receiver_(session, *sink_, transfer::Keeping::kStaged, std::move(source),
                "guest=" + guest.guest()) {}

Task<proto::Accepted> DestinationPass::accept(const proto::Offer& offer) {
  const auto pages =
      transfer::read_runs(offer.pages(), sink_->table().size(), transfer::kMaxPagesInOffer);
  const auto room = co_await disk_.reserve(pages.size() * kPageSize);
  proto::Accepted accepted = co_await receiver_.accept(offer);
  const auto fingerprinter = receiver_.session()->fingerprinter(sink_->isolated_tenant(), 0);
  for (const PageNumber page : pages) {
    const page::Digest& digest = sink_->table().digest(page);
    if (!digest.is_zero()) (*layout_)[page] = fingerprinter(digest);
  }
  co_return accepted;
}

}  // namespace gangway::agent
