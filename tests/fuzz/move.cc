// What one end of a move may send the other: offers, pulls, and pages whole or as deltas.
#include <numeric>

#include "fuzz/fuzzer.h"
#include "move/parcel.h"

namespace gangway::fuzz {
namespace {

constexpr size_t kPages = 8;
constexpr size_t kNameBytes = 4;

// Only its memory matters.
class StillGuest : public guest::Guest {
 public:
  explicit StillGuest(int version) {
    for (size_t i = 0; i < memory_.size(); ++i) memory_.data()[i] = 1 + i / kPageSize;
    for (size_t page = 0; page < kPages; ++page) memory_.data()[page * kPageSize] = version;
  }
  MutableBytes memory() override { return memory_.span(); }
  std::optional<std::vector<guest::PageRange>> take_dirty(guest::PageRange /*all*/) override { return {}; }
  void pause() override {}
  void resume() override {}
  void slow_down(double) override {}
  std::string save_device_state() override { return ""; }
  void load_device_state(std::string_view) override {}
  bool is_alive() override { return true; }
  void destroy() override {}

 private:
  const Buffer memory_{kPages * kPageSize};
};

std::shared_ptr<guest::Copy> hashed_copy(int version) {
  const auto copy = std::make_shared<guest::Copy>(proto::GuestDefinition(), 1,
                                                  std::make_unique<StillGuest>(version), false);
  const auto hashes = page::hash_pages(copy->memory());
  for (PageNumber page = 0; page < kPages; ++page) copy->table().set(page, hashes[page]);
  return copy;
}

struct Ends {
  Ends() {
    std::iota(all.begin(), all.end(), 0);
    errand.pages = all;
    for (const PageNumber page : all)
      errand.names.push_back(errand.namer(source->table().digest(page)));
  }
  dedup::Which all = dedup::Which(kPages);
  std::shared_ptr<guest::Copy> source = hashed_copy(2);
  vault::ImageDraft image{nullptr, kPages};
  dedup::Errand errand{.copy = hashed_copy(1), .image = image, .namer = {1, kNameBytes, ""}};
};

Ends& ends() {
  static auto* ends = new Ends;
  return *ends;
}

// A letter for the kind of message, its length, the message, and its payload.
std::string input_of(char kind, const google::protobuf::MessageLite& body, const Buffer& payload) {
  return fmt::format("{}{}{}{}", kind, static_cast<char>(body.ByteSizeLong()),
                     body.SerializeAsString(), as_text(payload.span()));
}

}  // namespace

std::vector<std::string> seeds() {
  proto::Offer offer;
  move::write_runs(ends().all, *offer.mutable_pages());
  offer.set_names(move::write_names(ends().errand.names, kNameBytes));
  const auto pull = move::request_pages(ends().errand, ends().all, /*allow_deltas=*/true);
  const auto pulled = move::pack_pages(*ends().source, ends().all, pull.body, pull.payload.span(),
                                       /*no_delta=*/{0, 1}, page::Effort::kCore);
  return {input_of('o', offer, {}), input_of('p', pull.body, pull.payload),
          input_of('r', pulled.body, pulled.payload)};
}

void try_input(Bytes input) {
  if (input.size() < 2 || input.size() - 2 < input[1]) return;
  const std::string body(as_text(input.subspan(2, input[1])));
  const Buffer payload = Buffer::copy_of(input.subspan(2 + input[1]));
  if (proto::Offer offer; input[0] == 'o' && offer.ParseFromString(body)) {
    const auto pages = move::read_runs(offer.pages(), kPages, vault::kMostPagesInFrame);
    for (const PageNumber page : pages) GANGWAY_CHECK(page < kPages);
    move::read_names(offer.names(), kNameBytes, pages.size(), ends().errand.namer);
  }
  if (proto::Pull pull; input[0] == 'p' && pull.ParseFromString(body)) {
    move::pack_pages(*ends().source, ends().all, pull, payload.span(), {}, page::Effort::kNone);
  }
  if (proto::Pulled pulled; input[0] == 'r' && pulled.ParseFromString(body)) {
    for (const auto& crossed : move::unpack_pages(ends().errand, ends().all, {pulled, payload})) {
      for (size_t i = 0; i < crossed.pages.size(); ++i) {
        const Bytes original = page::page_at(ends().source->memory(), crossed.pages.which[i]);
        GANGWAY_CHECK(std::ranges::equal(crossed.pages[i], original));
      }
    }
  }
}

}  // namespace gangway::fuzz
