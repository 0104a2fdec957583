#include "transfer/page_sender.h"

#include <algorithm>

#include "base/memory_limit.h"
#include "base/workers.h"
#include "dedup/tenant_secrets.h"

namespace gangway::transfer {
namespace {

constexpr size_t kPagesInSkip = 128 * kMiB / kPageSize;

bool has_bulk(const page::DigestTable& table) {
  constexpr size_t kChunk = page::DigestTable::kPagesInChunk;
  constexpr size_t kLeastChunks = 512 * kMiB / kPageSize / kChunk;
  size_t chunks = 0;
  for (size_t page = table.next_nonzero(0); page < table.size() && chunks < kLeastChunks; ++chunks)
    page = table.next_nonzero(std::min(page + kChunk, table.size()));
  return chunks == kLeastChunks;
}

}  // namespace

PageSender::PageSender(std::unique_ptr<PageSource> source, proto::Gang gang, std::string ticket_key,
                       const rack::Member& member, net::ConnectionPtr connection,
                       std::shared_ptr<dedup::CoreTransferLog> record,
                       std::weak_ptr<SenderContext>& context)
    : source_(std::move(source)),
      gang_(std::move(gang)),
      ticket_key_(std::move(ticket_key)),
      member_(member),
      connection_(std::move(connection)),
      record_(std::move(record)),
      unsent_(~page::PageSet(source_->table().size())),
      in_offer_(source_->table().size()),
      offered_(source_->table().size()),
      no_delta_(source_->table().size()),
      context_(context.expired() ? std::make_shared<SenderContext>() : context.lock()),
      similarity_(*source_, gang_, member_.name(), *connection_, context_) {
  context = context_;
}

void PageSender::route(net::Router& router) {
  router.on<proto::Pull>(net::Allow::kHosts,
                         [](auto& pull, net::Call& call) -> Task<proto::Pulled> {
                           const auto sender = move_of<PageSender>(call);
                           co_return co_await sender->answer(pull, call);
                         });
  router.on<proto::MoveAborted>(
      net::Allow::kHosts, [](auto&, net::Call& call) -> Task<proto::Done> {
        move_of<PageSender>(call)->fail(
            Error(Error::kConflict, "the destination has ended the move"));
        co_return proto::Done();
      });
  router.on<proto::OffersHeld>(net::Allow::kHosts,
                               [](auto& held, net::Call& call) -> Task<proto::Done> {
                                 const auto sender = move_of<PageSender>(call);
                                 sender->held_ = std::min<size_t>(held.offers(), kMaxHeldOffers);
                                 sender->changed_.notify();
                                 co_return proto::Done();
                               });
  router.on<proto::OfferAgain>(net::Allow::kHosts,
                               [](auto& request, net::Call& call) -> Task<proto::Offer> {
                                 co_return move_of<PageSender>(call)->offer_again(request);
                               });
  router.on<proto::PullAck>(net::Allow::kHosts,
                            [](auto& ack, net::Call& call) -> Task<proto::Done> {
                              move_of<PageSender>(call)->note(ack);
                              co_return proto::Done();
                            });
}

page::PageSet PageSender::due() const { return (unsent_ | source_->stale()) - in_offer_; }

// The destination starts with zeros, so such pages need no offer.
size_t PageSender::end_of_known_zeros(PageNumber page) const {
  if (offered_[page] || source_->stale()[page]) return page;
  size_t end = source_->table().next_nonzero(
      page, std::min(page - page % kPagesInSkip + kPagesInSkip, unsent_.size()));
  for (const page::PageSet* others : {&source_->stale(), &offered_, &in_offer_})
    end = std::min(end, others->find_from(page, end));
  return end;
}

Duration PageSender::time_at_cap(size_t pages) const {
  return from_seconds(8.0 * pages * kPageSize /
                      std::max<uint64_t>(member_.view().cap_bits_per_second(), 1'000'000));
}

Task<size_t> PageSender::send(Filter chosen) {
  if (last_id_ == 0 && has_bulk(source_->table()))
    similarity_.expect_bulk(member_.view().cap_bits_per_second());
  size_t count = 0;
  const page::PageSet pages = due();
  for (size_t next = pages.find_first(); next != page::PageSet::npos;) {
    window_.set_memory(queue_limit());
    const auto is_urgent = [&] { return priority_ == Priority::kUrgent; };
    const auto joined = [&] { return is_urgent() ? 1 : window_.joined(); };
    co_await changed_.until(
        [&] { return window_.has_room(in_window() + joined() - 1, is_urgent()) || failure_; });
    if (can_wait_ && stand_aside) co_await stand_aside();
    window_.set_cap(member_.view().cap_bits_per_second());
    if (failure_) throw Error(*failure_);
    std::vector<PageNumber> batch;
    for (const size_t most = joined() * window_.pages_in_offer();
         next != page::PageSet::npos && batch.size() < most; next = pages.find_next(next)) {
      // So long a run is not left for its turn, since `chosen` would be asked of each page.
      const bool is_chosen = chosen(next);
      const size_t zeros =
          is_chosen || next % kPagesInSkip == 0 ? end_of_known_zeros(next) - next : 0;
      if (is_chosen ? zeros > 0 : zeros == kPagesInSkip) {
        counts_.set_zero(counts_.zero() + unsent_.set(next, zeros, false));
        next += zeros - 1;
        continue;
      }
      if (!is_chosen) continue;
      in_offer_.set(next);
      batch.push_back(next);
    }
    if (batch.empty()) break;
    count += batch.size();
    const size_t offers = usual_offers_in(batch.size());
    running_ += offers;
    spawn("offering pages",
          [self = shared_from_this(), batch = std::move(batch), offers]() -> Task<> {
            if (auto error = co_await try_await(self->offer(batch, offers)))
              self->fail(std::move(*error));
            for (const PageNumber page : batch) self->in_offer_.reset(page);
            self->running_ -= offers;
            self->changed_.notify();
          });
  }
  co_return count;
}

// A page that is offered again must not overwrite a base that the destination has yet to read. The
// offers that it waits for are open already, and wait for nothing that has not been offered.
Task<> PageSender::withdraw_bases(std::span<const PageNumber> pages) {
  if (!similarity_.remove_bases(pages)) co_return;
  const auto is_in_the_way = [last_id = last_id_](const auto& entry) {
    return entry.first <= last_id && entry.second->uses_bases;
  };
  co_await changed_.until([&] { return std::ranges::none_of(open_, is_in_the_way) || failure_; });
  if (failure_) throw Error(*failure_);
}

Task<> PageSender::offer(std::vector<PageNumber> batch, size_t joined) {
  co_await withdraw_bases(batch);
  std::vector<PageNumber> stale;
  std::ranges::copy_if(batch, std::back_inserter(stale),
                       [&](PageNumber page) { return source_->stale()[page]; });
  for (const PageNumber page : co_await source_->rehash(stale, priority_)) {
    const bool was_taken_for_zero = !unsent_.test_set(page) && !offered_[page];
    counts_.set_zero(counts_.zero() - was_taken_for_zero);
  }

  std::vector<PageNumber> named;
  std::vector<PageNumber> zeros;
  for (const PageNumber page : batch) {
    if (!unsent_.test_set(page, false)) continue;
    const bool again = offered_[page];
    counts_.set_offered_again(counts_.offered_again() + again);
    if (source_->table().digest(page).is_zero()) {
      counts_.set_zero(counts_.zero() + 1);
      if (again) zeros.push_back(page);
    } else {
      counts_.set_offered(counts_.offered() + 1);
      offered_.set(page);
      named.push_back(page);
    }
  }
  if (!named.empty() || !zeros.empty())
    co_await offer_hashed(std::move(named), std::move(zeros), joined);
}

OfferNamer PageSender::namer(uint32_t naming) const {
  OfferNamer namer{
      .table = source_->table(),
      .fingerprinter = dedup::fingerprinter_of(gang_, source_->isolated_tenant(), naming),
      .attempt = naming};
  if (gang_.dedup() == proto::Gang::RACK) namer.ticket_key = ticket_key_;
  if (gang_.dedup() != proto::Gang::OFF && connection_->peer().rack != member_.rack())
    namer.prover.emplace(namer.fingerprinter, member_.name(), connection_->peer().name);
  return namer;
}

proto::Offer PageSender::open_offer(NamedPages named, const std::vector<PageNumber>& zeros) {
  proto::Offer offer = std::move(named.offer);
  offer.set_id(++last_id_);
  if (auto allowance = allowances_.for_offer(named.pages.size(), zeros.size()))
    *offer.mutable_allowance() = std::move(*allowance);
  write_runs(zeros, *offer.mutable_zero_pages());
  offer.set_urgent(priority_ == Priority::kUrgent);
  offer.set_can_wait(can_wait_);
  offer.set_in_pause(in_pause_);
  offer.set_allows_large_pull(!offer.urgent() && similarity_.codec() != page::Effort::kCore);
  const auto open = open_[offer.id()] =
      std::make_shared<Open>(std::move(named.pages), std::move(named.fingerprints));
  open->renamed = offer.attempt() > 0;
  return offer;
}

proto::Offer PageSender::offer_again(const proto::OfferAgain& request) {
  if (request.page() >= offered_.size() || !offered_[request.page()] || running_ > 0 ||
      request.attempt() >= page::Fingerprinter::kMaxAttempts) {
    throw Error(Error::kInvalid, "that page cannot be offered again");
  }
  open_.clear();
  proto::Offer offer = open_offer(namer(request.attempt()).name({request.page()}), {});
  find_open(offer.id())->stands_alone = true;
  offer.clear_pages();
  write_runs(std::array<PageNumber, 1>{}, *offer.mutable_pages());
  offer.set_fingerprints(
      write_fingerprints(find_open(offer.id())->fingerprints, gang_.fingerprint_bytes()));
  offer.set_urgent(true);
  return offer;
}

Task<> PageSender::offer_hashed(std::vector<PageNumber> named, std::vector<PageNumber> zeros,
                                size_t joined) {
  for (uint32_t naming = 0; naming < page::Fingerprinter::kMaxAttempts; ++naming) {
    NamedPages names;
    page::Digest check;
    co_await on_a_worker(named.size(), [&, namer = namer(naming)] {
      names = namer.name(named);
      check = namer.table.check(named);
    });
    proto::Offer offer = open_offer(std::move(names), std::exchange(zeros, {}));
    const std::shared_ptr<Open> open = find_open(offer.id());
    const proto::Accepted accepted = co_await call_with_fingerprints(offer, open->fingerprints);
    open_.erase(offer.id());
    context_->fingerprints.on_accepted(named.size(), open->pages_pulled);
    window_.on_accepted({.pages = named.size(),
                         .wire_bytes = open->bytes + offer.ByteSizeLong(),
                         .open_offers = in_window(),
                         .queue_delay = connection_->queue_delay(),
                         .pull_time = open->pull_time,
                         .congested = accepted.congested(),
                         .joined = joined});
    counts_.set_found_on_host(counts_.found_on_host() + accepted.found_on_host());
    counts_.set_found_in_rack(counts_.found_in_rack() + accepted.found_in_rack());
    saw_failure_ |= accepted.saw_failure();
    is_congested_ = accepted.congested();

    const IndexList changed = read_bitmap(accepted.changed(), named.size());
    for (const uint32_t i : changed) {
      unsent_.set(named[i]);
      if (std::ranges::count(open->deltas, i) == 0) continue;
      no_delta_.set(named[i]);
      counts_.set_lacked_bases(counts_.lacked_bases() + 1);  // its earlier version was the base
    }
    source_->mark_stale(select(named, changed));
    if (!changed.empty()) {
      named = all_but(named, changed);
      check = source_->table().check(named);
    }
    if (accepted.check() == as_text(check.bytes).substr(0, kCheckBytes)) co_return;
  }
  throw Error(Error::kCorrupt,
              "the destination's pages keep differing from those that were offered");
}

Task<proto::Accepted> PageSender::call_with_fingerprints(
    proto::Offer& offer, std::span<const page::Fingerprint> fingerprints) {
  context_->fingerprints.write(fingerprints, gang_.fingerprint_bytes(), offer);
  for (;;) {
    counts_.set_offer_bytes(counts_.offer_bytes() + offer.ByteSizeLong());
    auto accepted = co_await connection_->call<proto::Accepted>(offer, 10min);
    if (!accepted.needs_all_fingerprints()) co_return accepted;
    if (offer.fingerprint_runs().lengths().empty())
      throw Error(Error::kInvalid, "it has had all fingerprints");
    offer.mutable_fingerprint_runs()->clear_lengths();  // the destination learns from what has runs
    offer.set_fingerprints(write_fingerprints(fingerprints, gang_.fingerprint_bytes()));
    counts_.set_offers_repeated(counts_.offers_repeated() + 1);
  }
}

std::shared_ptr<PageSender::Open> PageSender::find_open(uint64_t offer) const {
  const auto found = open_.find(offer);
  if (found == open_.end()) throw Error(Error::kInvalid, "that offer is not open");
  return found->second;
}

Task<> PageSender::all_accepted() {
  co_await changed_.until([&] { return running_ == 0 || failure_; });
  if (failure_) throw Error(*failure_);
}

void PageSender::fail(Error error) {
  check_on_loop();
  if (!failure_) failure_ = std::move(error);
  changed_.notify();
}

// Open offers are not waited for, since they may be waiting for whatever makes the destination
// slow. Whoever needs a page that was claimed for them finds that out, and claims it again.
// However slowly they advance, each ends by the timeout of its call.
Task<bool> PageSender::stop_sending(Duration patience, std::function<Time()> sent_at) {
  refuses_pulls_ = true;
  const auto have_arrived = [&] { return count_in_flight() == 0 && answering_ == 0; };
  for (Time deadline = now() + patience; now() < deadline;) {
    if (co_await changed_.until([&] { return have_arrived() || running_ == 0; }, deadline)) break;
    deadline = std::max(progressed_at_, sent_at()) + patience;
  }
  co_return have_arrived();
}

size_t PageSender::count_in_flight() const {
  size_t pages = 0;
  for (const auto& [id, open] : open_) pages += open->pages_pulled - open->pages_acked;
  return pages;
}

Task<> PageSender::finish() {
  counts_.set_wire_bytes(connection_->wire_bytes());
  connection_->close("the move is over");
  // A host's next guest may have to wait for many of other hosts' guests.
  spawn("keeping bases", [held = context_] { return sleep(1min); });
  co_await changed_.until([&] { return running_ == 0; });
  counts_.set_lost_in_flight(count_in_flight());
}

}  // namespace gangway::transfer
