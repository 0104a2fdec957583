#pragma once

#include "page/digest_table.h"
#include "page/proof.h"
#include "page/similarity/base_cache.h"
#include "page/similarity/content.h"
#include "proto/similarity.pb.h"

namespace gangway::page {

// Compresses the pages of one guest against bases: similar pages that the destination already has.
// proto/similarity.proto describes the result, and decoder.h reads it.
//
// A base is an earlier page of the same guest, or a page in the host's BaseCache. The encoder knows
// of a base only once its user has said that the page has arrived, so a decoder never waits for
// one.
class SimilarityEncoder {
 public:
  enum class Level {
    kFast,
    kThorough,  // with a slower search, for about half as much CPU again
  };

  // Bases of other guests.
  struct Sharing {
    std::shared_ptr<BaseCache> cache;
    std::shared_ptr<const BaseCache::Holder> destination;
    Fingerprinter fingerprinter;
    Prover prover = {};
  };

  // What it takes to make an encoded page a base, once it has arrived.
  struct Candidate {
    Sketch sketch;
    Buffer copy;  // empty unless the page is worth a place in the cache
  };

  struct Encoded {
    proto::SimilarPages layout;
    Buffer payload;
    std::vector<Candidate> candidates;  // one for each page
    size_t own_in_cache = 0;  // those of the layout's shared bases that this encoder put there
  };

  SimilarityEncoder(HashedMemory memory, std::optional<Sharing> sharing);

  // Any thread.
  Encoded encode(Bytes pages, Level level);

  static Candidate candidate(Bytes page);  // for a page that was not encoded
  // The destination has this page as the table has it.
  void add_base(PageNumber page, Candidate candidate);
  // Must be called before the page changes in the table or at the destination. If it returns true
  // the page has been used, and must not change until all that was encoded so far has been decoded.
  bool remove_base(PageNumber page);
  // The destination did not find some base, so those of other guests may be lost.
  void erase_shared_bases();

 private:
  enum class State : uint8_t { kNoBase, kBase, kUsedBase };
  struct Group;

  Buffer sketch_members(const Group& group, Bytes pages, std::span<Candidate> candidates) const;
  void choose_own_bases(Group& group, std::span<const Candidate> candidates);
  void choose_shared_bases(Group& group, Bytes pages, std::span<Candidate> candidates) const;
  bool use_own_base(PageNumber page);
  Buffer prepend_bases(Group& group, const Buffer& members) const;
  void describe(const Group& group, size_t packed_bytes, proto::SimilarPages& layout) const;

  const HashedMemory memory_;
  const std::optional<Sharing> sharing_;
  SketchIndex index_;
  LazyArray<std::atomic<State>> states_;
};

}  // namespace gangway::page
