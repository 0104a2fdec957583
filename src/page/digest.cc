#include "page/digest.h"

#include <intel-ipsec-mb.h>
#include <openssl/evp.h>
#include <xxhash.h>

#include <algorithm>

#include "base/error.h"

namespace gangway::page {
namespace {

using Manager = std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)>;
using Key = std::array<uint64_t, 2>;

// Null on a processor that libipsec-mb has no code for. OpenSSL then does the work.
Manager make_manager() {
  Manager manager(nullptr, free_mb_mgr);
  if (__builtin_cpu_supports("aes") && __builtin_cpu_supports("pclmul") &&
      __builtin_cpu_supports("sse4.2")) {
    manager.reset(alloc_mb_mgr(0));
    GANGWAY_CHECK(manager != nullptr);
    init_mb_mgr_auto(manager.get(), nullptr);
  }
  return manager;
}

// Without AVX-512, two lanes of SHA instructions are faster than the eight of AVX2 that the library
// would choose (journal/transfer.md). Only its code for SSE has them.
Manager make_sha_manager() {
  Manager manager = make_manager();
  if (manager && (manager->features & IMB_FEATURE_SHANI) != 0 &&
      !__builtin_cpu_supports("avx512f")) {
    manager.reset(alloc_mb_mgr(0));
    GANGWAY_CHECK(manager != nullptr);
    init_mb_mgr_sse(manager.get());
  }
  return manager;
}

// The tag is GHASH under a random key: without the key, nobody can find two pages with one tag.
class Tagger {
 public:
  Tagger() {
    if (manager_) {
      IMB_GHASH_PRE(manager_.get(), key_.data(), &expanded_key_);
    } else {
      mask_ = gmac(std::array<uint8_t, kPageSize>{}.data());
    }
  }

  Tag operator()(const uint8_t* page) const {
    if (!manager_) {
      const Tag masked = gmac(page);
      return {masked.low ^ mask_.low, masked.high ^ mask_.high};
    }
    Tag tag;
    IMB_GHASH(manager_.get(), &expanded_key_, page, kPageSize, &tag, sizeof tag);
    return tag;
  }

 private:
  // GHASH plus a constant, which is the GMAC of the page of zeros.
  Tag gmac(const uint8_t* page) const {
    thread_local const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> cipher(
        EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
    const std::array<uint8_t, 12> nonce{};
    int size = 0;
    Tag tag;
    GANGWAY_CHECK(EVP_EncryptInit(cipher.get(), EVP_aes_128_gcm(),
                                  reinterpret_cast<const uint8_t*>(key_.data()), nonce.data()) &&
                  EVP_EncryptUpdate(cipher.get(), nullptr, &size, page, kPageSize) &&
                  EVP_EncryptFinal_ex(cipher.get(), nullptr, &size) &&
                  EVP_CIPHER_CTX_ctrl(cipher.get(), EVP_CTRL_GCM_GET_TAG, sizeof tag, &tag));
    return tag;
  }

  const Key key_{random_id(), random_id()};
  const Manager manager_ = make_manager();
  Tag mask_;
  gcm_key_data expanded_key_{};
};

void submit_sha256(IMB_MGR* manager, const uint8_t* page, Digest& digest) {
  IMB_JOB* job = IMB_GET_NEXT_JOB(manager);
  *job = {};
  job->cipher_mode = IMB_CIPHER_NULL;
  job->cipher_direction = IMB_DIR_ENCRYPT;
  job->chain_order = IMB_ORDER_HASH_CIPHER;
  job->hash_alg = IMB_AUTH_SHA_256;
  job->src = page;
  job->msg_len_to_hash_in_bytes = kPageSize;
  job->auth_tag_output = digest.bytes.data();
  job->auth_tag_output_len_in_bytes = digest.bytes.size();
  for (job = IMB_SUBMIT_JOB(manager); job != nullptr; job = IMB_GET_COMPLETED_JOB(manager)) {
    GANGWAY_CHECK(job->status == IMB_STATUS_COMPLETED);
  }
}

}  // namespace

Digest sha256(Bytes bytes) {
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  Digest digest;
  GANGWAY_CHECK(
      EVP_Digest(bytes.data(), bytes.size(), digest.bytes.data(), nullptr, algorithm, nullptr));
  return digest;
}

Tag tag_of(const uint8_t* page) {
  static const Tagger* const tagger = new Tagger;  // outlives the pools' threads
  // A fifth of memory is zeros, and most other pages are told from those by their first bytes.
  static constexpr std::array<uint8_t, kPageSize> kZeros{};
  return std::memcmp(page, kZeros.data(), kPageSize) == 0 ? Tag{} : (*tagger)(page);
}

std::vector<Hashes> hash_pages(Bytes pages) {
  constexpr size_t kMinForLanes = 8;  // multi-buffer hashing pays only with most lanes filled
  thread_local const Manager manager = make_sha_manager();
  std::vector<Hashes> hashes(pages.size() / kPageSize);
  const bool in_lanes = manager && hashes.size() >= kMinForLanes;
  for (size_t i = 0; i < hashes.size(); ++i) {
    const Bytes page = pages.subspan(i * kPageSize, kPageSize);
    hashes[i].tag = tag_of(page.data());
    if (hashes[i].tag == Tag{}) continue;
    if (in_lanes) {
      submit_sha256(manager.get(), page.data(), hashes[i].digest);
    } else {
      hashes[i].digest = sha256(page);
    }
  }
  while (const IMB_JOB* job = in_lanes ? IMB_FLUSH_JOB(manager.get()) : nullptr) {
    GANGWAY_CHECK(job->status == IMB_STATUS_COMPLETED);
  }
  return hashes;
}

Fingerprinter::Fingerprinter(uint64_t gang_secret, uint32_t fingerprint_bytes,
                             std::string_view isolated_tenant, uint32_t attempt)
    : Fingerprinter(hash_text(fmt::format("{}/{}", attempt, isolated_tenant), gang_secret),
                    fingerprint_bytes) {}

Fingerprinter::Fingerprinter(uint64_t seed, uint32_t fingerprint_bytes)
    : seed_(seed),
      mask_(~uint64_t{0} >> (64 - 8 * std::clamp(fingerprint_bytes, 1U, 8U))),
      mark_(hash_text("", seed) & ~mask_) {}

Fingerprint Fingerprinter::operator()(const Digest& digest) const {
  return completed(
      std::max<Fingerprint>(1, XXH3_64bits_withSeed(&digest, sizeof digest, seed_) & mask_));
}

uint64_t hash_text(std::string_view text, uint64_t seed) {
  return XXH3_64bits_withSeed(text.data(), text.size(), seed);
}

}  // namespace gangway::page
