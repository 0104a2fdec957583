#include "agent/images/restore_image.h"

namespace gangway::agent {
namespace {

Task<> fill(replication::RepairingReader& repairing_reader, std::string root,
            guest::LocalGuest& local_guest) {
  const vault::Image image = co_await repairing_reader.open();
  if (image.pages() != local_guest.pages())
    throw Error(Error::kCorrupt, "the image is of another size");
  const auto write = [&](std::span<const PageNumber> pages, Bytes content) {
    local_guest.memory().write(pages, content);
  };
  co_await local_guest.prefault();
  co_await image.visit_pages(write);
  co_await blocking().run(
      [&] { local_guest.vmm().arrival().load_device_state(image.device_state()); });

  const auto pages = guest::numbers_in({0, static_cast<PageNumber>(local_guest.pages())});
  const auto is_right = [&]() -> Task<bool> {
    co_await local_guest.rehash(pages, compute(), Priority::kNormal);
    co_return co_await local_guest.table().has_stored_root(
        root, page::sha256(as_bytes(image.device_state())));
  };
  if (co_await is_right()) co_return;
  // Loading the device state may have written to memory.
  co_await compute().run([&] {
    static constexpr std::array<uint8_t, kPageSize> kZeros{};
    for (const PageNumber& page : pages) {
      if (!local_guest.table().digest(page).is_zero()) write({&page, 1}, kZeros);
    }
  });
  co_await image.visit_pages(write);
  if (!co_await is_right()) throw Error(Error::kCorrupt, "the image does not match its root");
}

}  // namespace

Task<> restore_image(replication::RepairingReader& repairing_reader, std::string root,
                     guest::LocalGuest& local_guest) {
  const auto error = co_await try_await(fill(repairing_reader, std::move(root), local_guest));
  if (!error) co_return;
  if (error->kind() != Error::kCorrupt || repairing_reader.is_lost()) throw Error(*error);
  // One hostile holder must not strand a guest of which another has a right image.
  const size_t fetched = repairing_reader.frames_fetched();
  co_await repairing_reader.replace_wrong_frames();
  if (repairing_reader.frames_fetched() == fetched) throw Error(*error);
  throw Error(Error::kUnknown, "a holder gave wrong frames of its image, which have been replaced");
}

}  // namespace gangway::agent
