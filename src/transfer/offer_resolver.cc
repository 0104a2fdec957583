#include "transfer/offer_resolver.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <numeric>

#include "page/compression.h"

namespace gangway::transfer {

using dedup::Disappointment;
using dedup::Stock;
using dedup::VerifiedPages;
using Stage = dedup::Supply::Stage;
using vault::Origin;

namespace {

// What is got in one piece is stored as one frame. So this calls `get` for even parts of `count`
// pages that each fit one, side by side.
Task<> in_frames(size_t count, std::function<Task<>(size_t begin, size_t end)> get) {
  const size_t parts = (count + vault::kMostPagesInFrame - 1) / vault::kMostPagesInFrame;
  if (parts == 1) co_return co_await get(0, count);
  Group all;
  for (size_t k = 0; k < parts; ++k) all.start(get(k * count / parts, (k + 1) * count / parts));
  co_await all.join();
}

template <typename T>
std::vector<T> part_of(const std::vector<T>& whole, size_t begin, size_t end) {
  return {whole.begin() + begin, whole.begin() + end};
}

}  // namespace

OfferResolver::OfferResolver(Destination& destination, const OfferRequest& offer)
    : destination_(destination),
      supply_(*destination.session),
      offer_(offer),
      sharing_(supply_.gang().dedup() != proto::Gang::OFF),
      all_(offer.names.size()),
      states_(offer.names.size(), State::kWanted),
      stored_at_(offer.names.size()) {
  std::iota(all_.begin(), all_.end(), 0);
}

Task<OfferResolver::Result> OfferResolver::run() {
  // A page that is already there needs nothing: so it is with most of an offer that is repeated.
  for (const uint32_t i : all_) {
    const page::Digest& digest = destination_.sink.table().digest(offer_.pages[i]);
    if (!digest.is_zero() && offer_.repeated && offer_.namer(digest) == offer_.names[i]) {
      states_[i] = State::kPlaced;
    }
  }
  while (!those(all_, State::kWanted).empty()) {
    const auto error = co_await attempt(take_turn());
    for (const uint32_t i : those(all_, State::kExpected)) settle(i, State::kWanted);
    supply_.expected_changed().notify();
    if (error) throw Error(*error);

    // Only now, with nobody waiting for us, is it safe to wait for other moves.
    for (const uint32_t i : those(all_, State::kWanted)) {
      const auto arrived = [&] { return !supply_.expected().contains(offer_.names[i]); };
      if (!arrived()) co_await supply_.expected_changed().until(arrived);
    }
  }
  result_.changed = those(all_, State::kChanged);
  co_return std::move(result_);
}

Task<> OfferResolver::take_turn() {
  co_await supply_.writer()->room();
  if (destination_.is_abandoned()) throw Error(Error::kFailed, "the move is over");
  const IndexList wanted = those(all_, State::kWanted);
  if (!sharing_) co_return co_await pull(wanted, Origin::kCore);

  const bool rack_wide = supply_.gang().dedup() == proto::Gang::RACK;
  Stock& stock = supply_.stock();
  for (const uint32_t i : wanted) stock.prefetch(offer_.names[i]);
  const std::set<vault::Extent>& lost = supply_.writer()->lost();
  IndexList stocked;
  IndexList absent;
  for (const uint32_t i : wanted) {
    const page::Name name = offer_.names[i];
    if (supply_.expected().contains(name)) continue;
    if (!lost.empty() && lost.contains(stock.own_location(name).frame())) {
      stock.disown(name);
      result_.disturbed = true;
    }
    // What lies only in a mirrored log costs a whole frame from the disk, often for one page. Its
    // holder is likely to have it in memory.
    const bool here = rack_wide ? stock.has_at_hand(name) : stock.has(name);
    (here ? stocked : absent).push_back(i);
    stored_at_[i] = here ? stock.own_location(name) : vault::Location();
    if (!stored_at_[i]) {
      supply_.expected()[name] = here ? Stage::kCopying : Stage::kClaiming;
      states_[i] = State::kExpected;
    }
  }
  Group both;
  for (const State state : {State::kWanted, State::kExpected}) {
    if (IndexList some = those(stocked, state); !some.empty())
      both.start(take_from_stock(std::move(some)));
  }
  if (!absent.empty()) {
    both.start(rack_wide ? claim_and_get(std::move(absent), std::nullopt, Origin::kCore)
                         : pull(std::move(absent), Origin::kCore));
  }
  co_await both.join();
}

// An image lies in one log, so what comes from anywhere else is stored there too.
Task<> OfferResolver::take_from_stock(IndexList which) {
  Stock& stock = supply_.stock();
  const auto is_stored = [&](uint32_t i) {
    return stored_at_[i] && stored_at_[i] == stock.own_location(offer_.names[i]);
  };
  co_await in_frames(which.size(), [&](size_t begin, size_t end) -> Task<> {
    for (VerifiedPages& pages :
         co_await stock.read(offer_.names, part_of(which, begin, end), offer_.namer,
                             offer_.priority, result_.disturbed)) {
      result_.found_on_host += pages.size();
      const bool stored = std::ranges::all_of(pages.which, is_stored);
      co_await place(std::move(pages), stored ? std::nullopt : std::optional(Origin::kRack));
    }
  });
}

Task<> OfferResolver::claim_and_get(IndexList which, std::optional<Disappointment> disappointment,
                                    Origin origin) {
  std::vector<page::Name> names;
  for (const uint32_t i : which) names.push_back(offer_.names[i]);
  expect(which, Stage::kClaiming);
  const dedup::Claimed claimed =
      co_await supply_.client().claim(names, disappointment ? &*disappointment : nullptr,
                                      [&] { return destination_.is_abandoned(); });
  IndexList mine;
  std::map<std::string_view, std::pair<IndexList, decltype(Disappointment::generations)>> theirs;
  for (size_t k = 0; k < which.size(); ++k) {
    const dedup::Answer& answer = claimed.answers[k];
    if (answer.holder.empty()) {
      mine.push_back(which[k]);
      continue;
    }
    auto& [wanted, generations] = theirs[answer.holder];
    wanted.push_back(which[k]);
    generations.push_back(answer.generation);
  }

  Group all;
  expect(mine, Stage::kPulling);
  if (!mine.empty()) all.start(bring(std::move(mine), origin));
  for (auto& [holder, entry] : theirs) {
    const auto& [wanted, generations] = entry;
    expect(wanted, Stage::kCopying);
    all.start(in_frames(wanted.size(), [&](size_t begin, size_t end) {
      return fetch_named(part_of(wanted, begin, end),
                         {std::string(holder), claimed.view, part_of(generations, begin, end)});
    }));
  }
  if (!theirs.empty()) supply_.expected_changed().notify();
  co_await all.join();
}

// Mirrored logs included. Returns the pages that are still to be got.
Task<IndexList> OfferResolver::take_any_in_stock(IndexList which) {
  IndexList stocked;
  std::ranges::copy_if(which, std::back_inserter(stocked),
                       [&](uint32_t i) { return supply_.stock().has(offer_.names[i]); });
  if (!stocked.empty()) co_await take_from_stock(std::move(stocked));
  co_return those(which, State::kExpected);
}

// Gets pages whose claims this host has won.
Task<> OfferResolver::bring(IndexList which, Origin origin) {
  which = co_await take_any_in_stock(std::move(which));
  if (!which.empty()) co_await pull(std::move(which), origin);
}

Task<> OfferResolver::pull(IndexList which, Origin origin) {
  co_await in_frames(which.size(), [&](size_t begin, size_t end) {
    return pull_frame(part_of(which, begin, end), origin);
  });
}

Task<> OfferResolver::pull_frame(IndexList which, Origin origin) {
  const auto get = [&]() -> Task<> {
    for (PulledPages& crossed : co_await ask_source(which)) {
      if (crossed.pages.size() == 0) continue;
      if (destination_.source->peer().rack == supply_.rack()) {
        co_await place(std::move(crossed.pages), Origin::kRack);
        continue;
      }
      auto receipts =
          supply_.arrivals().note(supply_.gang().id(), destination_.sink.isolated_tenant(),
                                  crossed.pages, crossed.wire_bytes);
      co_await place(std::move(crossed.pages), origin, std::move(receipts));
    }
  };
  const auto error = co_await attempt(get());
  for (const uint32_t i : which) {
    if (states_[i] != State::kPlaced) settle(i, State::kChanged);
  }
  supply_.expected_changed().notify();
  if (error) throw Error(*error);
  result_.disturbed |= origin != Origin::kCore;
}

// The source leaves out the pages that have changed since they were offered.
Task<std::vector<PulledPages>> OfferResolver::ask_source(const IndexList& which) {
  const PageSink& sink = destination_.sink;
  const bool deltas = supply_.gang().compress() && std::ranges::any_of(which, [&](uint32_t i) {
                        return !sink.table().digest(offer_.pages[i]).is_zero();
                      });
  const auto encode = [&] { return encode_pull(sink, offer_, which, deltas); };
  const auto request = deltas ? co_await compute().run(encode, offer_.priority) : encode();
  const auto reply = co_await destination_.source->bulk_lane().call_with<proto::Pulled>(
      request.body, request.payload, 10min);
  co_return co_await compute().run([&] { return decode_pages(sink, offer_, which, reply); },
                                   offer_.priority);
}

Task<> OfferResolver::fetch_named(IndexList which, Disappointment named) {
  const bool damaged = (co_await fetch(named.holder, which, false)).damaged();
  IndexList rest = co_await take_any_in_stock(those(which, State::kExpected));
  if (rest.empty()) co_return;
  co_await fetch_from_anyone(std::move(rest), named.holder);

  IndexList missing;
  Disappointment again{named.holder, named.view};
  for (size_t k = 0; k < which.size(); ++k) {
    if (states_[which[k]] != State::kExpected) continue;
    missing.push_back(which[k]);
    again.generations.push_back(named.generations[k]);
  }
  if (missing.empty()) co_return;
  // Most often nothing has failed: the page changed before it could be pulled or borrowed.
  const Origin origin = !supply_.neighbours().is_live(named.holder) ? Origin::kCoreAfterLostHost
                        : damaged                                   ? Origin::kCoreAfterDamage
                                                                    : Origin::kCore;
  co_await claim_and_get(std::move(missing), std::move(again), origin);
}

Task<> OfferResolver::fetch_from_anyone(IndexList which, const std::string& except) {
  std::map<std::string, proto::Fetched> offers;
  Group asking;
  for (const std::string& host : supply_.neighbours().names()) {
    if (host == except) continue;
    asking.start([&, host]() -> Task<> { offers[host] = co_await fetch(host, which, true); });
  }
  co_await asking.join();
  for (const auto& [host, offer] : offers) {
    IndexList has;
    for (const uint32_t k : offer.which()) {
      if (k < which.size() && states_[which[k]] == State::kExpected) has.push_back(which[k]);
    }
    if (!has.empty()) co_await fetch(host, std::move(has), false);
  }
}

// A neighbour that is slow or unreachable has not failed until the rack's lead says so.
Task<proto::Fetched> OfferResolver::fetch(std::string host, IndexList which, bool only_ask) {
  proto::Fetch request;
  request.set_gang(supply_.gang().id());
  request.set_seed(offer_.namer.seed());
  request.set_only_ask(only_ask);
  request.set_urgent(offer_.priority == Priority::kUrgent);
  for (const uint32_t i : which) request.add_names(offer_.names[i]);

  net::WithPayload<proto::Fetched> reply;
  const auto call = [&]() -> Task<> {
    dedup::Neighbours& peers = supply_.neighbours();
    reply = co_await (request.urgent() ? peers.call<proto::Fetched>(host, request)
                                       : peers.call_in_bulk<proto::Fetched>(host, request));
  };
  for (;;) {
    if (destination_.is_abandoned()) throw Error(Error::kFailed, "the move is over");
    if (!supply_.neighbours().is_live(host)) co_return proto::Fetched();
    if (!co_await attempt(call())) break;
    if (supply_.neighbours().is_live(host)) co_await supply_.neighbours().pause();
  }
  if (only_ask || reply.body.which().empty()) co_return reply.body;

  const IndexList listed(reply.body.which().begin(), reply.body.which().end());
  std::optional<VerifiedPages> pages = co_await compute().run(
      [&] {
        return VerifiedPages::unpack_listed(reply.payload, listed, which, offer_.names,
                                            offer_.namer);
      },
      offer_.priority);
  if (!pages) {
    spdlog::warn("{} sent pages that cannot be read; asking others: {}", host, destination_.label);
    reply.body.set_damaged(true);
  } else if (pages->size() > 0) {
    result_.found_in_rack += pages->size();
    co_await place(std::move(*pages), Origin::kRack);
  }
  co_return reply.body;
}

Task<> OfferResolver::place(VerifiedPages pages, std::optional<Origin> store_as,
                            vault::Receipts receipts) {
  const std::shared_ptr<vault::Writer> writer = supply_.writer();
  vault::Frame::Label label{.origin = store_as.value_or(Origin::kRack)};
  for (const uint32_t i : pages.which) label.names.push_back(offer_.names[i]);
  std::vector<vault::Patch> patches;
  for (size_t k = 0; k < pages.changes.size(); ++k) {
    patches.push_back(destination_.image.patch_for(offer_.pages[pages.which[k]], pages.changes[k]));
    label.kind = vault::Kind::kPatches;
  }
  std::optional<vault::Frame> frame;
  const auto copy_and_frame = [&] {
    destination_.sink.write(select(offer_.pages, pages.which), pages.bytes.span(), pages.hashes);
    if (!store_as) return;
    const Buffer plain =
        patches.empty() ? pages.bytes : vault::write_patches(patches, pages.bytes.span());
    if (pages.packed.empty()) pages.packed = page::compress(plain, page::Effort::kQuick);
    frame = vault::Frame::make(writer->log()->key(), label, pages.packed.span(), plain.size());
  };
  co_await compute().run(copy_and_frame, offer_.priority);

  Stock& stock = supply_.stock();
  const vault::Extent extent =
      frame ? writer->append(*frame, std::move(receipts)) : vault::Extent();
  if (label.origin != Origin::kRack) {
    proto::Landed landed;
    landed.set_offer(offer_.id);
    landed.set_which(write_bitmap(pages.which));
    landed.set_frame(dedup::Crossing::id_of(writer->log()->id(), extent));
    landed.set_origin(static_cast<uint32_t>(label.origin));
    destination_.source->tell(landed);
  }
  if (frame && sharing_) stock.add_own(writer->log(), extent, label, pages.hashes);
  for (size_t k = 0; k < pages.size(); ++k) {
    const uint32_t i = pages.which[k];
    const page::Name name = offer_.names[i];
    const vault::Location location = frame ? vault::Location::in(extent, k) : stored_at_[i];
    destination_.image.set(offer_.pages[i], location,
                           patches.empty() ? vault::Patch() : patches[k]);
    if (sharing_) stock.note_placed(name, destination_.resident, offer_.pages[i]);
    settle(i, State::kPlaced);
  }
  if (frame) supply_.expected_changed().notify();
}

void OfferResolver::expect(const IndexList& which, Stage stage) {
  for (const uint32_t i : which) supply_.expected()[offer_.names[i]] = stage;
}

void OfferResolver::settle(uint32_t i, State state) {
  if (states_[i] == State::kExpected) supply_.expected().erase(offer_.names[i]);
  states_[i] = state;
}

IndexList OfferResolver::those(const IndexList& which, State state) const {
  IndexList chosen;
  std::ranges::copy_if(which, std::back_inserter(chosen),
                       [&](uint32_t i) { return states_[i] == state; });
  return chosen;
}

}  // namespace gangway::transfer
