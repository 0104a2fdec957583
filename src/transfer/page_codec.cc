#include "transfer/page_codec.h"

#include <algorithm>

#include "page/delta.h"

namespace gangway::transfer {

net::WithPayload<proto::Pull> encode_pull(const PageSink& sink, const OfferRequest& offer,
                                          const IndexList& which, bool allow_deltas) {
  IndexList outlined;
  for (const uint32_t i : which) {
    if (allow_deltas && !sink.table().digest(offer.pages[i]).is_zero()) outlined.push_back(i);
  }
  std::ranges::sort(outlined);
  net::WithPayload<proto::Pull> request{.payload = Buffer(outlined.size() * sizeof(page::Outline))};
  const Buffer old(outlined.size() * kPageSize);
  sink.read(select(offer.pages, outlined), old.span());
  for (size_t k = 0; k < outlined.size(); ++k) {
    store_at(request.payload.data() + k * sizeof(page::Outline),
             page::outline_of(page::page_at(old.span(), k)));
  }
  request.body.set_offer(offer.id);
  request.body.set_wanted(write_bitmap(which));
  request.body.set_outlined(write_bitmap(outlined));
  return request;
}

net::WithPayload<proto::Pulled> encode_pages(const PageSource& source,
                                             std::span<const PageNumber> offered,
                                             const proto::Pull& pull, Bytes outlines,
                                             const IndexList& no_delta, page::Effort effort) {
  constexpr size_t kLargestDelta = kPageSize * 3 / 4;
  const IndexList wanted = read_bitmap(pull.wanted(), offered.size());
  const IndexList outlined = read_bitmap(pull.outlined(), offered.size());
  if (outlines.size() != outlined.size() * sizeof(page::Outline)) {
    throw Error(Error::kInvalid, "a pull's outlines do not match its pages");
  }

  net::WithPayload<proto::Pulled> reply;
  const Buffer pages(wanted.size() * kPageSize);
  std::string blocks;
  IndexList whole;
  IndexList deltas;
  std::vector<PageNumber> numbers;
  for (const uint32_t i : wanted) numbers.push_back(offered[i]);
  source.read(numbers, pages.span());
  for (size_t k = 0; k < wanted.size(); ++k) {
    const uint32_t i = wanted[k];
    const Bytes content = page::page_at(pages.span(), k);
    if (page::tag_of(content.data()) != source.table().tag(offered[i])) continue;

    const auto outline = std::ranges::lower_bound(outlined, i);
    if (outline != outlined.end() && *outline == i && !std::ranges::binary_search(no_delta, i)) {
      const size_t at = (outline - outlined.begin()) * sizeof(page::Outline);
      const page::BlockMask mask =
          page::blocks_that_differ(content, load<page::Outline>(&outlines[at]));
      if (page::size_of(mask) <= kLargestDelta) {
        page::append_blocks(content, mask, blocks);
        reply.body.add_blocks(mask);
        deltas.push_back(i);
        continue;
      }
    }
    if (whole.size() != k) page::copy_page(content, page::page_at(pages.span(), whole.size()));
    whole.push_back(i);
  }

  reply.payload = page::compress(pages.slice(0, whole.size() * kPageSize), effort);
  reply.body.set_whole(write_bitmap(whole));
  reply.body.set_deltas(write_bitmap(deltas));
  reply.body.set_whole_bytes(reply.payload.size());
  if (!blocks.empty()) {
    const Buffer tail = page::compress(Buffer::copy_of(as_bytes(blocks)), effort);
    const Buffer both(reply.payload.size() + tail.size());
    std::ranges::copy(tail.span(), std::ranges::copy(reply.payload.span(), both.data()).out);
    reply.payload = both;
  }
  return reply;
}

std::vector<PulledPages> decode_pages(const PageSink& sink, const OfferRequest& offer,
                                      const IndexList& asked,
                                      const net::WithPayload<proto::Pulled>& reply) {
  const IndexList whole = read_bitmap(reply.body.whole(), offer.pages.size());
  const IndexList deltas = read_bitmap(reply.body.deltas(), offer.pages.size());
  IndexList sent;
  std::ranges::merge(whole, deltas, std::back_inserter(sent));
  IndexList allowed = asked;
  std::ranges::sort(allowed);
  const size_t whole_bytes = reply.body.whole_bytes();
  if (!std::ranges::includes(allowed, sent) || whole_bytes > reply.payload.size() ||
      static_cast<size_t>(reply.body.blocks_size()) != deltas.size()) {
    throw Error(Error::kInvalid, "the source sent other pages than were pulled");
  }

  std::vector<PulledPages> crossed;
  crossed.push_back({dedup::VerifiedPages::unpack(reply.payload.slice(0, whole_bytes), whole,
                                                  offer.names, offer.namer),
                     whole_bytes});
  if (deltas.empty()) return crossed;

  size_t size = 0;
  for (const page::BlockMask mask : reply.body.blocks()) size += page::size_of(mask);
  const Buffer packed = reply.payload.slice(whole_bytes, reply.payload.size() - whole_bytes);
  const Buffer blocks = page::decompress(packed, size);
  const Buffer pages(deltas.size() * kPageSize);
  sink.read(select(offer.pages, deltas), pages.span());
  Bytes rest = blocks.span();
  std::vector<page::BlockMask> changes(offer.pages.size());
  for (size_t k = 0; k < deltas.size(); ++k) {
    const MutableBytes content = page::page_at(pages.span(), k);
    const page::BlockMask mask = reply.body.blocks(k);
    const PageNumber page = offer.pages[deltas[k]];
    // If the old page has gone bad in memory, the vault's differs from the new one in other blocks.
    const bool sound = page::tag_of(content.data()) == sink.table().tag(page);
    changes[deltas[k]] = sound ? mask : page::kAllBlocks;
    page::apply_blocks(rest, mask, content);
    rest = rest.subspan(page::size_of(mask));
  }
  dedup::VerifiedPages rebuilt =
      dedup::VerifiedPages::verify(pages, deltas, offer.names, offer.namer);
  for (const uint32_t i : rebuilt.which) rebuilt.changes.push_back(changes[i]);
  crossed.push_back({std::move(rebuilt), packed.size()});
  return crossed;
}

}  // namespace gangway::transfer
