#include "transfer/page_receiver.h"

#include <algorithm>

#include "base/memory_limit.h"
#include "base/workers.h"
#include "transfer/buffer_sink.h"
#include "transfer/offer_resolver.h"

namespace gangway::transfer {

PageReceiver::PageReceiver(std::shared_ptr<dedup::DedupSession> session, PageSink& sink,
                           Keeping keeping, net::ConnectionPtr source, std::string label)
    : destination_{.session = session,
                   .sink = sink,
                   .keeper = make_keeper(keeping, *session, sink),
                   .source = std::move(source),
                   .label = std::move(label)},
      open_pages_(sink.table().size()) {}

void PageReceiver::use_staged_versions_of(const std::string& guest) {
  proto::StagedOwner owner;
  owner.set_guest(guest);
  owner.set_source(destination_.source->peer().name);
  owner.set_dedup_domain(std::string(destination_.sink.isolated_tenant()));
  destination_.staged_layout =
      destination_.session->store().staged().find_layout(owner, open_pages_.size());
}

Task<proto::Accepted> PageReceiver::accept(const proto::Offer& offer) {
  if (destination_.stopped || broken_) throw Error(Error::kConflict, "the move is over");
  const auto named = read_runs(offer.pages(), open_pages_.size(), kMaxPagesInOffer);
  const auto zeros = read_runs(offer.zero_pages(), open_pages_.size(), kMaxZerosInOffer);
  const auto is_open = [&](PageNumber page) -> bool { return open_pages_[page]; };
  if (open_offers_ >= kMaxOpenOffers + most_held_offers_ || std::ranges::any_of(named, is_open) ||
      std::ranges::any_of(zeros, is_open)) {
    throw Error(Error::kInvalid, "an offer arrived in the wrong phase of the move");
  }
  if (!offer.proofs().empty() && std::cmp_not_equal(offer.proofs_size(), named.size()))
    throw Error(Error::kInvalid, "an offer's proofs do not match its pages");
  if (offer.has_allowance()) destination_.session->writer()->add_allowance(offer.allowance());
  proto::Accepted accepted;
  std::optional<std::vector<page::Fingerprint>> fingerprints = fingerprints_of(offer, named.size());
  accepted.set_needs_all_fingerprints(!fingerprints);
  if (!fingerprints) co_return accepted;
  write_zeros(zeros);
  proto::PageCounts& received = destination_.received;
  received.set_offered(received.offered() + named.size());
  received.set_offer_bytes(received.offer_bytes() + offer.ByteSizeLong());
  received.set_wire_bytes(received.page_bytes() + received.offer_bytes());

  for (const PageNumber page : named) open_pages_[page] = true;
  ++open_offers_;
  const auto error = co_await try_await(resolve(offer, named, std::move(*fingerprints)), accepted);
  // These may be the last pages of the drain, and no mirror takes a record once that has ended.
  if (--open_offers_ == 0) destination_.session->flush_records();
  for (const PageNumber page : named) open_pages_[page] = false;
  if (error) {
    broken_ = true;
    throw Error(*error);
  }
  co_return accepted;
}

// A page that did not cross the core to this host is not kept here. The source offers it again, so
// it is found in the rack as it was the first time.
Task<> PageReceiver::read_back(PageNumber page, MutableBytes into) {
  const page::Digest wanted = destination_.sink.table().digest(page);
  if (wanted.is_zero()) co_return;
  if (destination_.keeper->has(page)) co_return co_await destination_.keeper->read(page, into);
  BufferSink sink(destination_.sink.isolated_tenant(), 1);
  PageReceiver receiver(destination_.session, sink, Keeping::kCache, destination_.source,
                        destination_.label);
  proto::OfferAgain request;
  request.set_page(page);
  for (; sink.table().digest(0) != wanted; request.set_attempt(request.attempt() + 1)) {
    if (request.attempt() == page::Fingerprinter::kMaxAttempts)
      throw Error(Error::kCorrupt, "page {} is wrong in memory, and cannot be found again", page);
    const auto offer = co_await destination_.source->call<proto::Offer>(request);
    if (!(co_await receiver.accept(offer)).changed().empty())
      throw Error(Error::kCorrupt, "page {} is wrong in memory, and has changed at the source",
                  page);
  }
  page::copy_page(sink.bytes().span(), into);
}

// Nothing if the offer has runs that this host does not know.
std::optional<std::vector<page::Fingerprint>> PageReceiver::fingerprints_of(
    const proto::Offer& offer, size_t count) const {
  dedup::DedupSession& session = *destination_.session;
  const page::Fingerprinter fingerprinter =
      session.fingerprinter(destination_.sink.isolated_tenant(), offer.attempt());
  const size_t fingerprint_bytes = session.gang().fingerprint_bytes();
  if (!offer.has_fingerprint_runs())
    return read_fingerprints(offer.fingerprints(), fingerprint_bytes, count, fingerprinter);

  const size_t given = std::min(offer.fingerprints().size() / fingerprint_bytes, count);
  auto fingerprints = session.fingerprint_predictor().expand(
      read_fingerprints(offer.fingerprints(), fingerprint_bytes, given, fingerprinter),
      offer.fingerprint_runs(), count);
  if (fingerprints) session.fingerprint_predictor().learn(*fingerprints);
  return fingerprints;
}

// Offers that wait for a late neighbour would fill the source's window, and so hold up all pages.
Task<> PageReceiver::watch_offers(std::weak_ptr<bool> is_watching) {
  constexpr Duration kLookEvery = dedup::RackPeers::kLateAfter / 2;
  constexpr Duration kLookWhileHeld = 5ms;  // the source's window lasts at least 20 ms
  do {
    co_await sleep(held_offers_ > 0 ? kLookWhileHeld : kLookEvery);
    if (is_watching.expired()) co_return;
    if (destination_.is_source_silent())
      std::ranges::for_each(resolvers_, &OfferResolver::release_pulls);
    size_t held = 0;
    for (const OfferResolver* resolver : resolvers_)
      held += resolver->is_held_up() ? usual_offers_in(resolver->pages()) : 0;
    held = std::min(held, kMaxHeldOffers);
    if (std::exchange(held_offers_, held) == held || destination_.puller) continue;
    room_.notify();
    most_held_offers_ = std::max(most_held_offers_, held);
    proto::OffersHeld message;
    message.set_offers(held);
    destination_.source->tell(message);
  } while (!resolvers_.empty());
  *is_watching_ = false;
}

// Returns whether it has waited. A transfer can always resolve one offer, and an offer that waits
// here has claimed nothing, so no other transfer waits for it.
Task<bool> PageReceiver::wait_for_memory(size_t bytes) {
  // A late neighbour's pages take no memory until they come, and it sends few at a time.
  constexpr size_t kSharesWhileHeld = 4;
  const auto has_room = [&] {
    const size_t shares = held_offers_ > 0 ? kSharesWhileHeld : 1;
    return bytes_being_resolved_ == 0 || (bytes_being_resolved_ + bytes) / shares <= queue_limit();
  };
  const bool waits = !has_room();
  if (waits) co_await room_.until(has_room);
  bytes_being_resolved_ += bytes;
  co_return waits;
}

void PageReceiver::write_zeros(std::span<const PageNumber> pages) {
  static constexpr std::array<uint8_t, kPageSize> kZeros{};
  const std::array<page::Hashes, 1> hashes{};
  for (const PageNumber& page : pages) {
    destination_.sink.write({&page, 1}, kZeros, hashes);
    destination_.keeper->note_zero(page);
  }
}

Task<proto::Accepted> PageReceiver::resolve(const proto::Offer& offer,
                                            std::vector<PageNumber> pages,
                                            std::vector<page::Fingerprint> fingerprints) {
  dedup::DedupSession& session = *destination_.session;
  const Priority priority = offer.urgent() ? Priority::kUrgent : Priority::kNormal;
  // It has claimed nothing yet, so no other move waits for it meanwhile.
  const bool gave_way = offer.can_wait() && co_await destination_.keeper->give_way_to_recoveries();
  if (pages.empty())
    co_await destination_.keeper->wait_for_room(priority);  // zeros too add to an image's maps
  const page::Fingerprinter fingerprinter =
      session.fingerprinter(destination_.sink.isolated_tenant(), offer.attempt());
  const OfferRequest request{.id = offer.id(),
                             .fingerprinter = fingerprinter,
                             .fingerprints = std::move(fingerprints),
                             .pages = std::move(pages),
                             .priority = priority,
                             .repeated = offer.attempt() > 0,
                             .ticket = offer.ticket(),
                             .proofs = {offer.proofs().begin(), offer.proofs().end()},
                             .allows_large_pull = offer.allows_large_pull(),
                             .in_pause = offer.in_pause()};
  const size_t bytes = request.pages.size() * kPageSize;
  const bool lacked_memory = co_await wait_for_memory(bytes);
  OfferResolver resolver(destination_, request);
  resolvers_.insert(&resolver);
  if (!std::exchange(*is_watching_, true)) spawn("watching offers", watch_offers(is_watching_));
  OfferResolver::Result result;
  const auto error = co_await try_await(resolver.run(), result);
  resolvers_.erase(&resolver);
  bytes_being_resolved_ -= bytes;
  room_.notify();
  if (error) throw Error(*error);

  proto::PageCounts& received = destination_.received;
  received.set_found_on_host(received.found_on_host() + result.found_on_host);
  received.set_found_in_rack(received.found_in_rack() + result.found_in_rack);
  proto::Accepted accepted;
  accepted.set_changed(write_bitmap(result.changed));
  page::Digest check;
  co_await on_a_worker(request.pages.size(), [&] {
    check = destination_.sink.table().check(all_but(request.pages, result.changed));
  });
  accepted.set_check(check.bytes.data(), kCheckBytes);
  accepted.set_found_on_host(result.found_on_host);
  accepted.set_found_in_rack(result.found_in_rack);
  accepted.set_saw_failure(result.saw_failure);
  accepted.set_congested(result.congested || gave_way || lacked_memory);
  co_return accepted;
}

}  // namespace gangway::transfer
