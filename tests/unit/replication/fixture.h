#pragma once

#include "ledger/rules/vault_keys.h"
#include "page/digest_table.h"
#include "replication/image_builder.h"
#include "replication/repairing_reader.h"
#include "replication/service.h"
#include "support/frames.h"
#include "support/members.h"

namespace gangway::replication {

using namespace vault;  // NOLINT(google-build-using-namespace)

inline std::string secret_of(LogId log) {
  return ledger::derive_log_key(MemoryLedger::rack_key("gang", "b"), log);
}
inline LogKey key_of(LogId log) { return {log, Cipher::fastest(secret_of(log))}; }

// A rack of three hosts that serve their vaults, with one gang open.
class VaultRack : public testing::Test {
 protected:
  struct Host {
    rack::Member& member;
    Vault& vault;
    Path directory;
    // A host that refuses frames is as good as lost to a writer.
    std::shared_ptr<bool> refusing = std::make_shared<bool>();
    // It does not answer for frames before this offset.
    std::shared_ptr<uint64_t> stalling_before = std::make_shared<uint64_t>();

    Path path_of(LogId log) const { return directory / fmt::format("gang.{:016x}.log", log); }
  };

  VaultRack() {
    gang_.set_id("gang");
    gang_.set_fingerprint_bytes(8);
    gang_.set_copies(2);
    for (const std::string fingerprint : {"b1", "b2", "b3"}) {
      const Path directory = members_.scratch / fingerprint;
      const Host& host =
          hosts_.emplace_back(members_.member(fingerprint), forever<Vault>(directory), directory);
      serve(host.vault, host.member, [host](auto, Extent extent, auto) -> Task<> {
        if (*host.refusing) throw Error(Error::kFailed, "it is going down");
        while (extent.offset() < *host.stalling_before) co_await sleep(1ms);
      });
      spawn(fingerprint, host.member.run());
    }
    proto::SyncRack sync_request;
    sync_request.set_cap_bits_per_second(1'000'000'000);
    *sync_request.add_gangs() = gang_;
    members_.sync_rack("b", sync_request);
    run_until([&] { return hosts_[0].member.view().hosts_size() == 3; });
  }
  ~VaultRack() override {
    if (writer_) writer_->stop();
  }

  void start_writer() {
    result_of(unlock(hosts_[0].vault, hosts_[0].member.ledger(), "gang"));
    writer_ = Writer::start(hosts_[0].vault, hosts_[0].member, gang_);
  }
  // What the ledger would record for a finished draft.
  proto::Image commit(ImageBuilder& builder, std::string device_state) {
    proto::Image image = result_of(builder.finish(std::move(device_state)));
    image.clear_wanted();
    for (const std::string& host : result_of(builder.sync())) image.add_hosts(host);
    image.set_key(secret_of(image.log()));
    return image;
  }
  LogId log() const { return writer_->log()->id(); }
  Extent append(uint64_t first, size_t count) {
    return writer_->append(frame_of(key_of(log()), first, count));
  }

  // Has the ledger fingerprint b1 and b2 as the holders of an image of this memory, and b3 as
  // wanted.
  proto::Image record_as(const std::string& guest, proto::Image image, const std::string& memory,
                         const std::string& device_state = "") {
    const std::vector<page::Hashes> hashes = page::hash_pages(as_bytes(memory));
    page::DigestTable table(hashes.size());
    for (PageNumber page = 0; page < hashes.size(); ++page) table.set(page, hashes[page]);
    const page::Digest root = result_of(table.root(as_bytes(device_state), Priority::kNormal));
    image.set_root(std::string(as_text(root.bytes)));
    image.set_rack("b");
    image.add_wanted("b3");
    return *members_.ledger.guests[guest].mutable_image() = image;
  }

  Members members_;
  proto::Gang gang_;
  std::vector<Host> hosts_;
  std::shared_ptr<Writer> writer_;  // on the first host
};

}  // namespace gangway::replication
