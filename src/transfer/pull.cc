#include "transfer/pull.h"

#include "transfer/large_pull.h"
#include "transfer/shared_bases.h"

namespace gangway::transfer {

using vault::Origin;

Task<PulledFrame> pull_and_write(Destination& destination, const OfferRequest& offer,
                                 const IndexList& which, vault::Origin origin, bool again) {
  const PageSink& sink = destination.sink;
  const bool deltas = !again && destination.session->gang().compress() &&
                      std::ranges::any_of(which, [&](uint32_t i) {
                        return !sink.table().digest(offer.pages[i]).is_zero();
                      });
  const page::BlockHasher hasher(destination.session->gang().secret());
  std::vector<PageNumber> unkept;  // the bases of deltas that only the sink has
  for (const uint32_t i : deltas ? which : IndexList()) {
    const PageNumber page = offer.pages[i];
    if (!sink.table().digest(page).is_zero() && !destination.keeper->has(page))
      unkept.push_back(page);
  }
  const Buffer unkept_bytes(unkept.size() * kPageSize);
  const auto encode = [&] {
    if (!unkept.empty()) sink.read(unkept, unkept_bytes.span());
    return encode_pull(sink, offer, which, deltas, hasher);
  };
  auto request = deltas ? co_await compute().run(encode, offer.priority) : encode();
  // Lost memory reads as zeros, and a delta against those could not be decoded.
  if (deltas && sink.has_failed()) request = encode_pull(sink, offer, which, false, hasher);
  request.body.set_lacked_bases(again);
  // A lane would take 200 ms to send a lost packet again.
  const bool in_bulk =
      offer.priority != Priority::kUrgent || offer.pages.size() > kUsualPagesInOffer / 2;
  const auto frames =
      split_into_frames(co_await destination.pull(request, in_bulk), offer.pages.size());
  const auto& reply = frames.front();  // it is the only one if it has bases or deltas
  if (again && reply.body.has_similar()) throw Error(Error::kInvalid, "it used bases again");

  page::HashedMemory memory{sink.table(), std::bind_front(&PageSink::read, &sink)};
  std::optional<SharedBases> shared_bases = SharedBases();
  if (reply.body.has_similar()) validate_reply(memory, offer, which, reply);
  if (reply.body.similar().shared_bases_size() > 0)
    shared_bases = co_await fetch_shared_bases(destination, reply.body, offer.priority);
  if (const auto& own = reply.body.similar().own_bases(); !own.empty())
    memory.read = co_await sink.reader_of({own.data(), own.data() + own.size()});

  // If the sink's memory has been lost, the keeper stands in for it. The replies that are on their
  // way can then still be decoded, and need not cross the core again. The loss may first show while
  // a reply is being decoded.
  const bool within_rack = destination.is_within_rack();
  // An image needs those pages compressed without their bases anyway.
  const bool measures = reply.body.has_similar() && (destination.keeper->image() != nullptr ||
                                                     destination.savings.should_measure());
  PulledFrame pulled;
  size_t next = 0;
  const auto decode_and_write = [&](bool from_keeper) {
    for (; next < frames.size(); ++next) {
      DecodedPull decoded =
          decode_pages(memory, offer, which, frames[next], shared_bases, room_for_a_frame());
      if (!from_keeper && sink.has_failed()) return false;
      for (PulledPages& part : decoded.parts) {
        if (part.size.is_similar && measures) {
          part.pages.packed = page::compress(part.pages.bytes, page::Effort::kCore);
          part.size.plain_bytes = part.pages.packed.size();
        }
        pulled.parts.emplace_back(
            PagePlacer(destination, offer)
                .write(std::move(part.pages), within_rack ? Origin::kRack : origin),
            part.size);
      }
      pulled.lacking_bases = std::move(decoded.lacking_bases);
    }
    return true;
  };
  if (!co_await compute().run([&] { return decode_and_write(false); }, offer.priority)) {
    std::map<PageNumber, std::array<uint8_t, kPageSize>> stored;
    for (const PageNumber base : reply.body.similar().own_bases()) stored.try_emplace(base);
    for (const uint32_t i : read_bitmap(reply.body.deltas(), offer.pages.size()))
      stored.try_emplace(offer.pages[i]);
    for (auto& [page, bytes] : stored) co_await destination.keeper->read(page, bytes);
    for (size_t k = 0; k < unkept.size(); ++k)
      page::copy_page(page::page_at(unkept_bytes.span(), k), stored[unkept[k]]);
    memory.read = [&](std::span<const PageNumber> pages, MutableBytes into) {
      for (size_t i = 0; i < pages.size(); ++i)
        page::copy_page(stored.at(pages[i]), page::page_at(into, i));
    };
    co_await compute().run([&] { decode_and_write(true); }, offer.priority);
  }
  for (auto& [written, size] : pulled.parts) {
    if (!size.is_similar) continue;
    if (measures) {
      destination.savings.note(size.wire_bytes, size.plain_bytes);
    } else {
      size.plain_bytes = std::min(destination.savings.plain_bytes_for(size.wire_bytes),
                                  written.numbers.size() * kPageSize);
    }
  }
  co_return pulled;
}

}  // namespace gangway::transfer
