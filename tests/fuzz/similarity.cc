// The decoder of pages that were compressed against bases. An input is the length of a layout, the
// layout, and its payload.
#include "fuzz/fuzzer.h"
#include "support/similar_guest.h"

namespace gangway::fuzz {
namespace {

constexpr size_t kPages = 4;

std::string one_of_each_kind(uint32_t variant) {
  std::string text = text_page(1);
  text[variant] = '!';
  return heap_page(0x7f0000000000 + variant * kPageSize) + text + code_from(2, 1, variant) +
         zero_pages(1);
}

SimilarGuest& guest() {
  static auto* guest = new SimilarGuest(one_of_each_kind(1) + one_of_each_kind(2));
  return *guest;
}

}  // namespace

std::vector<std::string> seeds() {
  std::vector<std::string> inputs;
  for (const PageNumber first : {size_t{0}, kPages, kPages}) {
    auto encoded = guest().send(first, kPages);
    proto::SimilarPages& layout = encoded.layout;
    if (inputs.size() == 2) {
      layout.mutable_groups(0)->set_shared_bases(1);
      layout.add_shared_bases(1);
      layout.add_shared_holders(0);
      layout.add_holders("b1");
    }
    inputs.push_back(static_cast<char>(layout.ByteSizeLong()) + layout.SerializeAsString() +
                     std::string(as_text(encoded.payload.span())));
  }
  return inputs;
}

void try_input(Bytes input) {
  proto::SimilarPages layout;
  if (input.empty() || input.size() <= input[0] || !layout.ParseFromArray(&input[1], input[0])) {
    return;
  }
  const std::string pages = guest().decode(layout, kPages, input.subspan(1 + input[0]));
  GANGWAY_CHECK(pages.size() == kPages * kPageSize);
}

}  // namespace gangway::fuzz
