#include <google/protobuf/text_format.h>

#include "agent/disks/incoming_copy.h"
#include "support/scratch.h"

namespace gangway::agent {
namespace {

// Its file has a little of a tenth chunk, unless the text gives a size.
proto::OfferChunks offer_of(const std::string& text) {
  proto::OfferChunks offer;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &offer)) << text;
  if (offer.size() == 0) offer.set_size(9 * disks::kChunkBytes + 1);
  offer.set_digests(std::string(offer.chunks_size() * sizeof(page::Digest), 'x'));
  return offer;
}

TEST(ChunkOffers, MustLieInTheirFile) {
  for (const char* text : {"", "chunks: [0, 9]", "zeros { first: 0 end: 10 }"})
    EXPECT_NO_THROW(check_offer(offer_of(text))) << text;
  for (const char* text :
       {"chunks: 10", "chunks: 18446744073709551615", "chunks: [10, 1]", "chunks: [1, 1]",
        "zeros { first: 0 end: 11 }", "zeros { first: 2 end: 2 }", "zeros { first: 3 end: 2 }",
        "size: 1125899906842625", "size: 18446744073709551615"}) {
    EXPECT_THAT([&] { check_offer(offer_of(text)); }, Fails(Error::kInvalid, "no chunks")) << text;
  }
}

TEST(ChunkOffers, AreOneBatchWithADigestForEachChunk) {
  std::vector offers(5, offer_of("size: 1000000000 chunks: 1"));
  offers[0].clear_digests();
  offers[1].mutable_digests()->push_back('x');
  offers[2].set_digests(std::string(as_text(disks::ChunkTable::kUnknown.bytes)));
  for (size_t i = 0; i < kChunksInBatch; ++i) {
    offers[3].add_chunks(2 + i);
    offers[3].mutable_digests()->append(sizeof(page::Digest), 'x');
  }
  for (size_t i = 0; i <= kMaxZeroRangesInOffer; ++i) offers[4].add_zeros()->set_end(1);
  for (const proto::OfferChunks& offer : offers)
    EXPECT_THAT([&] { check_offer(offer); }, Fails(Error::kInvalid, "chunks"));
}

}  // namespace
}  // namespace gangway::agent
