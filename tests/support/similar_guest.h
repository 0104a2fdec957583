#pragma once

#include "page/similarity/decoder.h"
#include "page/similarity/encoder.h"
#include "support/pages.h"

namespace gangway {

// A guest's memory with its encoder, and no network.
struct SimilarGuest {
  using Encoder = page::SimilarityEncoder;

  explicit SimilarGuest(std::string content, std::optional<Encoder::Sharing> sharing = {})
      : memory(std::move(content)),
        table(memory.size() / kPageSize),
        encoder({table, std::bind_front(&SimilarGuest::read, this)}, std::move(sharing)) {
    const std::vector<page::Hashes> hashes = page::hash_pages(as_bytes(memory));
    for (PageNumber page = 0; page < table.size(); ++page) table.set(page, hashes[page]);
  }

  Bytes pages(PageNumber first, size_t count) const {
    return as_bytes(memory).subspan(first * kPageSize, count * kPageSize);
  }
  void read(std::span<const PageNumber> numbers, MutableBytes into) const {
    for (size_t i = 0; i < numbers.size(); ++i) {
      page::copy_page(pages(numbers[i], 1), page::page_at(into, i));
    }
  }

  // Encodes those pages, and lets them land.
  Encoder::Encoded send(PageNumber first, size_t count, Encoder::Level level = {}) {
    Encoder::Encoded encoded = encoder.encode(pages(first, count), level);
    for (size_t i = 0; i < count; ++i) encoder.add_base(first + i, encoded.candidates[i]);
    return encoded;
  }

  // Shared bases are taken to be all zeros.
  std::string decode(const proto::SimilarPages& layout, size_t count, Bytes payload) const {
    page::validate(layout, count, payload.size(), table.size());
    std::string bases;
    for (const PageNumber base : layout.own_bases()) bases += as_text(pages(base, 1));
    bases += zero_pages(layout.shared_bases_size());
    return std::string(
        as_text(page::decode_similar(layout, count, payload, as_bytes(bases)).span()));
  }

  std::string memory;
  page::DigestTable table;
  Encoder encoder;
};

// A page of objects of 48 bytes, which point to their neighbours.
inline std::string heap_page(uint64_t address) {
  std::string page = zero_pages(1);
  for (size_t at = 0; at + 48 <= kPageSize; at += 48) {
    store_at(reinterpret_cast<uint8_t*>(&page[at]), address + at + 48);
    store_at(reinterpret_cast<uint8_t*>(&page[at + 16]), address + at - 48);
  }
  return page;
}

inline std::string text_page(uint64_t number) {
  std::string page = page_numbered(number);
  for (char& letter : page) letter = static_cast<char>('a' + (letter & 15));
  return page;
}

}  // namespace gangway
