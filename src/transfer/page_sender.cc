#include "transfer/page_sender.h"

#include <algorithm>

#include "base/cpu_limiter.h"
#include "base/memory_limit.h"
#include "ledger/rules/proofs.h"

namespace gangway::transfer {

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

Duration PageSender::time_at_cap(size_t pages) const {
  return from_seconds(8.0 * pages * kPageSize /
                      std::max<uint64_t>(member_.view().cap_bits_per_second(), 1'000'000));
}

Task<size_t> PageSender::send(Filter chosen) {
  size_t count = 0;
  const page::PageSet pages = due();
  for (size_t next = pages.find_first(); next != page::PageSet::npos;) {
    window_.set_memory(queue_limit());
    co_await changed_.until(
        [&] { return window_.has_room(in_window(), priority_ == Priority::kUrgent) || failure_; });
    window_.set_cap(member_.view().cap_bits_per_second());
    if (failure_) throw Error(*failure_);
    std::vector<PageNumber> batch;
    for (const size_t most = window_.pages_in_offer();
         next != page::PageSet::npos && batch.size() < most; next = pages.find_next(next)) {
      if (!chosen(next)) continue;
      if (!offered_[next] && !source_->stale()[next] && source_->table().digest(next).is_zero()) {
        unsent_.reset(next);  // the destination starts with zeros
        counts_.set_zero(counts_.zero() + 1);
        continue;
      }
      in_offer_.set(next);
      batch.push_back(next);
    }
    if (batch.empty()) break;
    count += batch.size();
    ++running_;
    spawn("offering pages", [self = shared_from_this(), batch = std::move(batch)]() -> Task<> {
      if (auto error = co_await try_await(self->offer(batch))) self->fail(std::move(*error));
      for (const PageNumber page : batch) self->in_offer_.reset(page);
      --self->running_;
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

Task<> PageSender::offer(std::vector<PageNumber> batch) {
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
  if (!named.empty() || !zeros.empty()) co_await offer_hashed(std::move(named), std::move(zeros));
}

proto::Offer PageSender::open_offer(const std::vector<PageNumber>& named,
                                    const std::vector<PageNumber>& zeros, uint32_t naming) {
  const page::Fingerprinter fingerprinter(gang_.secret(), gang_.fingerprint_bytes(),
                                          source_->isolated_tenant(), naming);
  std::vector<page::Fingerprint> fingerprints;
  fingerprints.reserve(named.size());
  for (const PageNumber page : named)
    fingerprints.push_back(fingerprinter(source_->table().digest(page)));
  proto::Offer offer;
  offer.set_id(++last_id_);
  if (auto allowance = allowances_.for_offer(named.size(), zeros.size()))
    *offer.mutable_allowance() = std::move(*allowance);
  write_runs(named, *offer.mutable_pages());
  write_runs(zeros, *offer.mutable_zero_pages());
  offer.set_attempt(naming);
  offer.set_urgent(priority_ == Priority::kUrgent);
  offer.set_can_wait(can_wait_);
  if (gang_.dedup() == proto::Gang::RACK && !named.empty())
    offer.set_ticket(ledger::make_ticket(ticket_key_, fingerprinter.seed(), fingerprints));
  if (gang_.dedup() != proto::Gang::OFF && connection_->peer().rack != member_.rack()) {
    const page::Prover prover(fingerprinter, member_.name(), connection_->peer().name);
    for (const PageNumber page : named) offer.add_proofs(prover(source_->table().digest(page)));
  }

  const auto open = open_[offer.id()] = std::make_shared<Open>(named, std::move(fingerprints));
  open->renamed = naming > 0;
  return offer;
}

proto::Offer PageSender::offer_again(const proto::OfferAgain& request) {
  if (request.page() >= offered_.size() || !offered_[request.page()] || running_ > 0 ||
      request.attempt() >= page::Fingerprinter::kMaxAttempts) {
    throw Error(Error::kInvalid, "that page cannot be offered again");
  }
  open_.clear();
  proto::Offer offer = open_offer({request.page()}, {}, request.attempt());
  find_open(offer.id())->stands_alone = true;
  offer.clear_pages();
  write_runs(std::array<PageNumber, 1>{}, *offer.mutable_pages());
  offer.set_fingerprints(
      write_fingerprints(find_open(offer.id())->fingerprints, gang_.fingerprint_bytes()));
  offer.set_urgent(true);
  return offer;
}

Task<> PageSender::offer_hashed(std::vector<PageNumber> named, std::vector<PageNumber> zeros) {
  for (uint32_t naming = 0; naming < page::Fingerprinter::kMaxAttempts; ++naming) {
    proto::Offer offer = open_offer(named, std::exchange(zeros, {}), naming);
    const std::shared_ptr<Open> open = find_open(offer.id());
    const proto::Accepted accepted = co_await call_with_fingerprints(offer, open->fingerprints);
    open_.erase(offer.id());
    context_->fingerprints.on_accepted(named.size(), open->pages_pulled);
    window_.on_accepted({.pages = named.size(),
                         .wire_bytes = open->bytes + offer.ByteSizeLong(),
                         .open_offers = in_window(),
                         .queue_delay = connection_->queue_delay(),
                         .pull_time = open->pull_time,
                         .congested = accepted.congested()});
    counts_.set_found_on_host(counts_.found_on_host() + accepted.found_on_host());
    counts_.set_found_in_rack(counts_.found_in_rack() + accepted.found_in_rack());
    saw_failure_ |= accepted.saw_failure();

    const IndexList changed = read_bitmap(accepted.changed(), named.size());
    for (const uint32_t i : changed) {
      unsent_.set(named[i]);
      if (std::ranges::count(open->deltas, i) == 0) continue;
      no_delta_.set(named[i]);
      counts_.set_lacked_bases(counts_.lacked_bases() + 1);  // its earlier version was the base
    }
    source_->mark_stale(select(named, changed));
    named = all_but(named, changed);
    if (accepted.check() == as_text(source_->table().check(named).bytes).substr(0, kCheckBytes))
      co_return;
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

Task<proto::Pulled> PageSender::answer(const proto::Pull& pull, net::Call& call) {
  const std::shared_ptr<Open> open = find_open(pull.offer());
  if (!open->first_pull) open->first_pull = now();
  if (pull.lacked_bases()) take_back(*open, read_bitmap(pull.wanted(), open->pages.size()));
  const Semaphore::Permit permit = co_await packing_.acquire();
  if (refuses_pulls_) throw Error(Error::kConflict, "the move is over");
  ++answering_;
  proto::Pulled reply;
  const auto error = co_await try_await(make_reply(open, pull, call), reply);
  --answering_;
  if (refuses_pulls_) changed_.notify();
  if (error) throw Error(*error);
  co_return reply;
}

Task<proto::Pulled> PageSender::make_reply(std::shared_ptr<Open> open, const proto::Pull& pull,
                                           net::Call& call) {
  IndexList no_delta;
  for (size_t i = 0; i < open->pages.size(); ++i) {
    if (no_delta_[open->pages[i]]) no_delta.push_back(i);
  }
  const IndexList wanted = read_bitmap(pull.wanted(), open->pages.size());
  const Compression compression = co_await similarity_.choose(
      wanted.size(), open->stands_alone ? Priority::kUrgent : priority_);
  open->uses_bases |= compression.encoder != nullptr;
  CodecPolicy::Reply job{.now = now()};
  const auto encode = [&] {
    const Duration before = thread_cpu_time();
    EncodedPull encoded = encode_pages(*source_, open->pages, pull, call.payload.span(), no_delta,
                                       compression, page::BlockHasher(gang_.secret()));
    job.worked = thread_cpu_time() - before;
    job.took = now() - job.now;
    return encoded;
  };
  auto [reply, candidates, own_in_cache] = co_await compute().run(encode, priority_);
  if (const auto& bases = reply.body.similar().shared_bases(); !bases.empty()) {
    const page::Fingerprinter fingerprinter(gang_.secret(), gang_.fingerprint_bytes(),
                                            source_->isolated_tenant());
    reply.body.set_ticket(ledger::make_ticket(ticket_key_, fingerprinter.seed(),
                                              {bases.data(), bases.data() + bases.size()}));
  }

  const IndexList deltas = read_bitmap(reply.body.deltas(), open->pages.size());
  const IndexList whole = read_bitmap(reply.body.whole(), open->pages.size());
  const size_t pages = deltas.size() + whole.size();
  open->pages_pulled += pages;
  if (open->pages_pulled > open->pages.size())
    throw Error(Error::kInvalid, "pages were pulled twice");
  open->deltas.insert(open->deltas.end(), deltas.begin(), deltas.end());
  for (size_t k = 0; k < candidates.size(); ++k) {
    open->candidates.emplace(whole[k], std::move(candidates[k]));
  }
  const size_t bytes =
      reply.payload.size() + reply.body.similar().ByteSizeLong() + reply.body.ticket().size();
  job.pages = pages;
  job.cap_per_core = member_.view().cap_bits_per_second() / 8.0 / usable_cores();
  job.idle_share = connection_->idle_share_of_cap();
  job.queue_delay = connection_->queue_delay();
  job.lacks_cores = member_.core_wait > 0s || cpu_limiter().has_delayed_lately();
  similarity_.on_reply(job, priority_);
  open->bytes += bytes;
  counts_.set_crossed(counts_.crossed() + pages);
  counts_.set_crossed_as_delta(counts_.crossed_as_delta() + deltas.size());
  counts_.set_own_bases(counts_.own_bases() + reply.body.similar().own_bases_size() + own_in_cache);
  counts_.set_shared_bases(counts_.shared_bases() + reply.body.similar().shared_bases_size() -
                           own_in_cache);
  counts_.set_page_bytes(counts_.page_bytes() + bytes);
  call.reply_payload = std::move(reply.payload);
  co_return std::move(reply.body);
}

// Those pages have not arrived after all. Each can be taken back only once.
void PageSender::take_back(Open& open, const IndexList& lacking_bases) {
  const auto forget = [&](uint32_t i) { return open.candidates.erase(i) == 1; };
  if (lacking_bases.empty() || !std::ranges::all_of(lacking_bases, forget) ||
      open.pages_acked + lacking_bases.size() > open.pages_pulled) {
    throw Error(Error::kInvalid, "pages were pulled twice");
  }
  similarity_.on_missing_base();
  open.pages_pulled -= lacking_bases.size();
  counts_.set_crossed(counts_.crossed() - lacking_bases.size());
  counts_.set_lacked_bases(counts_.lacked_bases() + lacking_bases.size());
  changed_.notify();
}

void PageSender::note(const proto::PullAck& ack) {
  const std::shared_ptr<Open> open = find_open(ack.offer());
  const IndexList which = read_bitmap(ack.which(), open->fingerprints.size());
  if (which.empty() || open->pages_acked + which.size() > open->pages_pulled) {
    throw Error(Error::kInvalid, "the destination acknowledged other pages than it pulled");
  }
  open->pages_acked += which.size();
  progressed_at_ = now();
  open->pull_time = now() - *open->first_pull;
  if (refuses_pulls_) changed_.notify();
  similarity_.on_ack(ack);
  counts_.set_similarity_saved_bytes(counts_.similarity_saved_bytes() + ack.plain_bytes() -
                                     std::min(ack.plain_bytes(), ack.similar_bytes()));
  for (const uint32_t i : which) {
    auto candidate = open->candidates.extract(i);
    // Other guests would look for a base under its first fingerprint.
    if (candidate && !open->renamed)
      similarity_.add_base(open->pages[i], std::move(candidate.mapped()));
  }
  record_->add({ack.frame(), static_cast<vault::Origin>(ack.origin()),
                dedup::share_fingerprints(select(open->fingerprints, which))});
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
