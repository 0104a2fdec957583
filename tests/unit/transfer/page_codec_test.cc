#include "transfer/page_codec.h"

#include <gtest/gtest.h>

#include "support/pages.h"

namespace gangway::transfer {
namespace {

// Once an instance has died, its keeper has the pages that still arrive, but its table does not.
TEST(PageCodec, DecodesAgainstABaseThatTheSinksTableLacks) {
  std::string base = pages_from(1, 1);
  const std::string similar = base.substr(7) + "1234567";
  const auto read = [&](std::span<const PageNumber>, MutableBytes into) {
    page::copy_page(as_bytes(base), into);
  };
  page::DigestTable at_source(2);
  at_source.set(0, page::hash_pages(as_bytes(base))[0]);
  page::SimilarityEncoder encoder({at_source, read}, std::nullopt);
  encoder.add_base(0, page::SimilarityEncoder::candidate(as_bytes(base)));
  const auto encoded = encoder.encode(as_bytes(similar), page::SimilarityEncoder::Level::kThorough);
  ASSERT_EQ(encoded.layout.own_bases_size(), 1);
  net::WithPayload<proto::Pulled> reply{.payload = encoded.payload};
  *reply.body.mutable_similar() = encoded.layout;
  reply.body.set_whole(write_bitmap(IndexList{0}));
  reply.body.set_whole_bytes(encoded.payload.size());

  const page::Fingerprinter fingerprinter(1, 8, "");
  const OfferRequest offer{.fingerprinter = fingerprinter,
                           .fingerprints = {fingerprinter(page::sha256(as_bytes(similar)))},
                           .pages = {1}};
  const page::DigestTable empty(2);
  const auto decode = [&] { return decode_pages({empty, read}, offer, {0}, reply, SharedBases()); };
  EXPECT_EQ(as_text(decode().parts.at(0).pages[0]), similar);
  ++base[100];
  EXPECT_EQ(decode().lacking_bases, IndexList{0});
}

}  // namespace
}  // namespace gangway::transfer
