#include "agent/restore_image.h"

#include <algorithm>
#include <numeric>

namespace gangway::agent {
namespace {

Task<> fill(vault::Mender& mender, std::string root, guest::LocalGuest& copy) {
  const vault::Image image = co_await mender.open();
  if (image.pages() != copy.pages()) throw Error(Error::kCorrupt, "the image is of another size");
  co_await copy.fault_in();
  co_await copy.scan(Priority::kNormal);
  co_await image.read(0, copy.memory());
  co_await blocking().run([&] { copy.process().load_device_state(image.device_state()); });

  std::vector<PageNumber> pages(copy.pages());
  std::iota(pages.begin(), pages.end(), 0);
  const auto is_right = [&]() -> Task<bool> {
    co_await copy.rehash(pages, compute(), Priority::kNormal);
    const page::Digest found =
        co_await copy.table().root(as_bytes(image.device_state()), Priority::kNormal);
    co_return as_text(found.bytes) == root;
  };
  if (co_await is_right()) co_return;
  // Loading the device state may have written to memory.
  co_await compute().run([&] { std::ranges::fill(copy.memory(), 0); });
  co_await image.read(0, copy.memory());
  if (!co_await is_right()) throw Error(Error::kCorrupt, "the image does not match its root");
}

}  // namespace

Task<> restore_image(vault::Mender& mender, std::string root, guest::LocalGuest& copy) {
  const auto error = co_await attempt(fill(mender, std::move(root), copy));
  if (!error) co_return;
  if (error->kind() != Error::kCorrupt || mender.is_lost()) throw Error(*error);
  // One hostile holder must not strand a guest of which another has a right image.
  const size_t fetched = mender.frames_fetched();
  co_await mender.replace_wrong_frames();
  if (mender.frames_fetched() == fetched) throw Error(*error);
  throw Error(Error::kUnknown, "a holder gave wrong frames of its image, which have been replaced");
}

}  // namespace gangway::agent
