#include "move/parcel.h"

#include <algorithm>

#include "page/delta.h"

namespace gangway::move {

using dedup::Which;

net::WithPayload<proto::Pull> request_pages(const dedup::Errand& errand, const Which& which,
                                            bool allow_deltas) {
  Which outlined;
  for (const uint32_t i : which) {
    if (allow_deltas && !errand.copy->table().digest(errand.pages[i]).is_zero())
      outlined.push_back(i);
  }
  std::ranges::sort(outlined);
  net::WithPayload<proto::Pull> request{.payload = Buffer(outlined.size() * sizeof(page::Outline))};
  for (size_t k = 0; k < outlined.size(); ++k) {
    store_at(request.payload.data() + k * sizeof(page::Outline),
             page::outline_of(page::page_at(errand.copy->memory(), errand.pages[outlined[k]])));
  }
  request.body.set_wanted(write_bitmap(which));
  request.body.set_outlined(write_bitmap(outlined));
  return request;
}

net::WithPayload<proto::Pulled> pack_pages(guest::Copy& copy, std::span<const PageNumber> offered,
                                           const proto::Pull& pull, Bytes outlines,
                                           const Which& no_delta, page::Effort effort) {
  constexpr size_t kLargestDelta = kPageSize * 3 / 4;
  const Which wanted = read_bitmap(pull.wanted(), offered.size());
  const Which outlined = read_bitmap(pull.outlined(), offered.size());
  if (outlines.size() != outlined.size() * sizeof(page::Outline)) {
    throw Error(Error::kInvalid, "a pull's outlines do not match its pages");
  }

  net::WithPayload<proto::Pulled> reply;
  const Buffer pages(wanted.size() * kPageSize);
  std::string blocks;
  Which whole;
  Which deltas;
  for (const uint32_t i : wanted) {
    const MutableBytes content = page::page_at(pages.span(), whole.size());
    page::copy_page(page::page_at(copy.memory(), offered[i]), content);
    if (page::tag_of(content.data()) != copy.table().tag(offered[i])) continue;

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

std::vector<dedup::Crossed> unpack_pages(const dedup::Errand& errand, const Which& asked,
                                         const net::WithPayload<proto::Pulled>& reply) {
  const Which whole = read_bitmap(reply.body.whole(), errand.pages.size());
  const Which deltas = read_bitmap(reply.body.deltas(), errand.pages.size());
  Which sent;
  std::ranges::merge(whole, deltas, std::back_inserter(sent));
  Which allowed = asked;
  std::ranges::sort(allowed);
  const size_t whole_bytes = reply.body.whole_bytes();
  if (!std::ranges::includes(allowed, sent) || whole_bytes > reply.payload.size() ||
      static_cast<size_t>(reply.body.blocks_size()) != deltas.size()) {
    throw Error(Error::kInvalid, "the source sent other pages than were pulled");
  }

  std::vector<dedup::Crossed> crossed;
  crossed.push_back(
      {dedup::Pages::unpack(reply.payload.slice(0, whole_bytes), whole, errand.names, errand.namer),
       whole_bytes});
  if (deltas.empty()) return crossed;

  size_t size = 0;
  for (const page::BlockMask mask : reply.body.blocks()) size += page::size_of(mask);
  const Buffer packed = reply.payload.slice(whole_bytes, reply.payload.size() - whole_bytes);
  const Buffer blocks = page::decompress(packed, size);
  const Buffer pages(deltas.size() * kPageSize);
  Bytes rest = blocks.span();
  std::vector<page::BlockMask> changes(errand.pages.size());
  for (size_t k = 0; k < deltas.size(); ++k) {
    const MutableBytes content = page::page_at(pages.span(), k);
    const page::BlockMask mask = reply.body.blocks(k);
    const PageNumber page = errand.pages[deltas[k]];
    page::copy_page(page::page_at(errand.copy->memory(), page), content);
    // If the old page has gone bad in memory, the vault's differs from the new one in other blocks.
    const bool sound = page::tag_of(content.data()) == errand.copy->table().tag(page);
    changes[deltas[k]] = sound ? mask : page::kAllBlocks;
    page::apply_blocks(rest, mask, content);
    rest = rest.subspan(page::size_of(mask));
  }
  dedup::Pages rebuilt = dedup::Pages::verify(pages, deltas, errand.names, errand.namer);
  for (const uint32_t i : rebuilt.which) rebuilt.changes.push_back(changes[i]);
  crossed.push_back({std::move(rebuilt), packed.size()});
  return crossed;
}

}  // namespace gangway::move
