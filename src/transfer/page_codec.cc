#include "transfer/page_codec.h"

#include <algorithm>

#include "page/delta.h"
#include "page/similarity/decoder.h"

namespace gangway::transfer {
namespace {

// The own bases and then the shared ones. Nothing unless all are what the source took them to be.
std::optional<Buffer> read_bases(const page::HashedMemory& sink, const proto::SimilarPages& layout,
                                 const std::optional<SharedBases>& shared) {
  if (!shared) return std::nullopt;
  GANGWAY_CHECK(std::cmp_equal(shared->size(), layout.shared_bases_size()));
  const std::vector<PageNumber> own(layout.own_bases().begin(), layout.own_bases().end());
  Buffer bases((own.size() + shared->size()) * kPageSize);
  sink.read(own, bases.span().first(own.size() * kPageSize));
  std::vector<page::Digest> digests;
  for (const PageNumber base : own) {
    const Bytes content = page::page_at(bases.span(), digests.size());
    // The table lacks the pages that came after the sink's memory was lost.
    const bool is_listed = page::tag_of(content.data()) == sink.table.tag(base);
    digests.push_back(is_listed ? sink.table.digest(base) : page::sha256(content));
  }
  for (const SharedBase& base : *shared) {
    page::copy_page(base.page.span(), page::page_at(bases.span(), digests.size()));
    digests.push_back(base.digest);
  }
  if (page::check_of_bases(digests) != layout.bases_check()) return std::nullopt;
  return bases;
}

PulledPages decode_similar(const OfferRequest& offer, const IndexList& which,
                           const proto::SimilarPages& layout, const Buffer& payload,
                           const Buffer& bases) {
  auto pages = dedup::VerifiedPages::verify(
      page::decode_similar(layout, which.size(), payload.span(), bases.span()), which,
      offer.fingerprints, offer.fingerprinter);
  const PulledSize size{.wire_bytes = payload.size() + layout.ByteSizeLong(), .is_similar = true};
  return {std::move(pages), size};
}

}  // namespace

net::WithPayload<proto::Pull> encode_pull(const PageSink& sink, const OfferRequest& offer,
                                          const IndexList& which, bool allow_deltas,
                                          const page::BlockHasher& hasher) {
  IndexList with_signature;
  for (const uint32_t i : which) {
    if (allow_deltas && !sink.table().digest(offer.pages[i]).is_zero()) with_signature.push_back(i);
  }
  std::ranges::sort(with_signature);
  net::WithPayload<proto::Pull> request{
      .payload = Buffer(with_signature.size() * sizeof(page::BlockSignature))};
  const Buffer old(with_signature.size() * kPageSize);
  sink.read(select(offer.pages, with_signature), old.span());
  for (size_t k = 0; k < with_signature.size(); ++k) {
    store_at(request.payload.data() + k * sizeof(page::BlockSignature),
             hasher.signature_of(page::page_at(old.span(), k)));
  }
  request.body.set_offer(offer.id);
  request.body.set_wanted(write_bitmap(which));
  request.body.set_with_signature(write_bitmap(with_signature));
  return request;
}

EncodedPull encode_pages(const PageSource& source, std::span<const PageNumber> offered,
                         const proto::Pull& pull, Bytes signatures, const IndexList& no_delta,
                         const Compression& compression, const page::BlockHasher& hasher) {
  constexpr size_t kMaxDeltaBytes = kPageSize * 3 / 4;
  const IndexList wanted = read_bitmap(pull.wanted(), offered.size());
  const IndexList with_signature = read_bitmap(pull.with_signature(), offered.size());
  if (signatures.size() != with_signature.size() * sizeof(page::BlockSignature)) {
    throw Error(Error::kInvalid, "a pull's block signatures do not match its pages");
  }

  EncodedPull encoded;
  net::WithPayload<proto::Pulled>& reply = encoded.reply;
  const Buffer pages(wanted.size() * kPageSize);
  std::string blocks;
  IndexList whole;
  IndexList deltas;
  const std::vector<bool> unchanged = source.read_and_check(select(offered, wanted), pages.span());
  for (size_t k = 0; k < wanted.size(); ++k) {
    const uint32_t i = wanted[k];
    const Bytes content = page::page_at(pages.span(), k);
    if (!unchanged[k]) continue;

    const auto signature = std::ranges::lower_bound(with_signature, i);
    if (signature != with_signature.end() && *signature == i &&
        !std::ranges::binary_search(no_delta, i)) {
      const size_t at = (signature - with_signature.begin()) * sizeof(page::BlockSignature);
      const page::BlockMask mask =
          hasher.blocks_that_differ(content, load<page::BlockSignature>(&signatures[at]));
      if (page::size_of(mask) <= kMaxDeltaBytes) {
        page::append_blocks(content, mask, blocks);
        reply.body.add_blocks(mask);
        deltas.push_back(i);
        continue;
      }
    }
    if (whole.size() != k) page::copy_page(content, page::page_at(pages.span(), whole.size()));
    whole.push_back(i);
  }

  const Buffer plain = pages.slice(0, whole.size() * kPageSize);
  if (compression.encoder != nullptr && !whole.empty()) {
    auto similar = compression.encoder->encode(plain.span(), compression.level);
    *reply.body.mutable_similar() = std::move(similar.layout);
    reply.payload = std::move(similar.payload);
    encoded.candidates = std::move(similar.candidates);
    encoded.own_in_cache = similar.own_in_cache;
  } else {
    reply.payload = page::compress(plain, compression.effort);
  }
  reply.body.set_whole(write_bitmap(whole));
  reply.body.set_deltas(write_bitmap(deltas));
  reply.body.set_whole_bytes(reply.payload.size());
  if (!blocks.empty()) {
    const Buffer tail = page::compress(Buffer::copy_of(as_bytes(blocks)), compression.effort);
    const Buffer both(reply.payload.size() + tail.size());
    std::ranges::copy(tail.span(), std::ranges::copy(reply.payload.span(), both.data()).out);
    reply.payload = both;
  }
  return encoded;
}

void validate_reply(const page::HashedMemory& sink, const OfferRequest& offer,
                    const IndexList& asked, const net::WithPayload<proto::Pulled>& reply) {
  const IndexList whole = read_bitmap(reply.body.whole(), offer.pages.size());
  const IndexList deltas = read_bitmap(reply.body.deltas(), offer.pages.size());
  IndexList sent;
  std::ranges::merge(whole, deltas, std::back_inserter(sent));
  IndexList allowed = asked;
  if (!std::ranges::is_sorted(allowed)) std::ranges::sort(allowed);
  if (!std::ranges::includes(allowed, sent) || reply.body.whole_bytes() > reply.payload.size() ||
      static_cast<size_t>(reply.body.blocks_size()) != deltas.size()) {
    throw Error(Error::kInvalid, "the source sent other pages than were pulled");
  }
  if (!reply.body.has_similar()) return;
  page::validate(reply.body.similar(), whole.size(), reply.body.whole_bytes(), sink.table.size());
}

DecodedPull decode_pages(const page::HashedMemory& sink, const OfferRequest& offer,
                         const IndexList& asked, const net::WithPayload<proto::Pulled>& reply,
                         const std::optional<SharedBases>& shared_bases, const Buffer& room) {
  validate_reply(sink, offer, asked, reply);
  const IndexList whole = read_bitmap(reply.body.whole(), offer.pages.size());
  const IndexList deltas = read_bitmap(reply.body.deltas(), offer.pages.size());
  const size_t whole_bytes = reply.body.whole_bytes();
  const Buffer payload = reply.payload.slice(0, whole_bytes);

  DecodedPull decoded;
  if (!reply.body.has_similar()) {
    decoded.parts.push_back({dedup::VerifiedPages::unpack(payload, whole, offer.fingerprints,
                                                          offer.fingerprinter, room),
                             {whole_bytes}});
  } else if (const auto bases = read_bases(sink, reply.body.similar(), shared_bases)) {
    decoded.parts.push_back(decode_similar(offer, whole, reply.body.similar(), payload, *bases));
  } else {
    decoded.lacking_bases = whole;
  }
  if (deltas.empty()) return decoded;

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
    const bool sound = page::tag_of(content.data()) == sink.table.tag(page);
    changes[deltas[k]] = sound ? mask : page::kAllBlocks;
    page::apply_blocks(rest, mask, content);
    rest = rest.subspan(page::size_of(mask));
  }
  dedup::VerifiedPages rebuilt =
      dedup::VerifiedPages::verify(pages, deltas, offer.fingerprints, offer.fingerprinter);
  for (const uint32_t i : rebuilt.which) rebuilt.changes.push_back(changes[i]);
  decoded.parts.push_back({std::move(rebuilt), {packed.size()}});
  return decoded;
}

}  // namespace gangway::transfer
