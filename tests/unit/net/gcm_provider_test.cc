#include "net/gcm_provider.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>
#include <openssl/provider.h>
#include <openssl/rand.h>

#include <numeric>

namespace gangway::net {
namespace {

struct Record {
  std::array<uint8_t, 12> nonce;
  std::array<uint8_t, 5> header;
  std::vector<uint8_t> text;
  std::array<uint8_t, 16> tag;

  bool operator==(const Record&) const = default;
};

Record random_record(size_t size) {
  Record record{.text = std::vector<uint8_t>(size)};
  RAND_bytes(record.nonce.data(), record.nonce.size());
  RAND_bytes(record.header.data(), record.header.size());
  RAND_bytes(record.text.data(), record.text.size());
  return record;
}

// Makes the calls that OpenSSL's TLS 1.3 makes.
class Direction {
 public:
  Direction(const char* query, bool sends)
      : cipher_(EVP_CIPHER_fetch(nullptr, "AES-128-GCM", query), EVP_CIPHER_free), sends_(sends) {
    std::array<uint8_t, 16> key{};
    std::iota(key.begin(), key.end(), 1);
    EXPECT_EQ(EVP_CipherInit_ex(context(), cipher_.get(), nullptr, key.data(), nullptr, sends), 1);
  }

  std::string provider() const {
    return OSSL_PROVIDER_get0_name(EVP_CIPHER_get0_provider(cipher_.get()));
  }

  bool begin(Record& record) {
    return EVP_CipherInit_ex(context(), nullptr, nullptr, nullptr, record.nonce.data(), sends_) ==
           1;
  }
  bool go_on(Record& record) {
    int size = 0;
    uint8_t* const text = record.text.data();
    return EVP_CipherUpdate(context(), nullptr, &size, record.header.data(), 5) == 1 &&
           EVP_CipherUpdate(context(), text, &size, text, record.text.size()) == 1 &&
           EVP_CipherFinal_ex(context(), text + size, &size) == 1;
  }
  bool process(Record& record) {
    const auto pass_tag = [&](int how) {
      return EVP_CIPHER_CTX_ctrl(context(), how, record.tag.size(), record.tag.data()) == 1;
    };
    return begin(record) && (sends_ || pass_tag(EVP_CTRL_AEAD_SET_TAG)) && go_on(record) &&
           (!sends_ || pass_tag(EVP_CTRL_AEAD_GET_TAG));
  }

 private:
  EVP_CIPHER_CTX* context() { return context_.get(); }

  const std::unique_ptr<EVP_CIPHER, decltype(&EVP_CIPHER_free)> cipher_;
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_{
      EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free};
  const bool sends_;
};

class GcmProvider : public testing::Test {
 protected:
  void SetUp() override {
    if (prefer_fast_gcm() == nullptr) GTEST_SKIP() << "this processor has no AES instructions";
  }

  Direction sender_{prefer_fast_gcm(), true};
  Direction receiver_{prefer_fast_gcm(), false};
};

TEST_F(GcmProvider, AgreesWithOpenSslOnRecordsOfEverySize) {
  Direction theirs("provider=default", true);
  ASSERT_EQ(sender_.provider(), "gangway");
  ASSERT_EQ(theirs.provider(), "default");
  for (size_t size = 1; size <= 16384 + 256; ++size) {
    const Record plain = random_record(size);
    Record record = plain, expected = plain;
    ASSERT_TRUE(sender_.process(record) && theirs.process(expected));
    ASSERT_TRUE(record == expected) << size;
    ASSERT_TRUE(receiver_.process(record) && record.text == plain.text) << size;
  }
}

TEST_F(GcmProvider, RefusesARecordWithAnyByteChanged) {
  Record sent = random_record(1000);
  ASSERT_TRUE(sender_.process(sent));
  for (const std::span<uint8_t> part :
       std::initializer_list<std::span<uint8_t>>{sent.nonce, sent.header, sent.text, sent.tag}) {
    for (uint8_t& byte : part) {
      byte ^= 1;
      Record received = sent;
      EXPECT_FALSE(receiver_.process(received));
      byte ^= 1;
    }
  }
  EXPECT_TRUE(receiver_.process(sent));
}

TEST_F(GcmProvider, UsesNeitherANonceNorATagTwice) {
  Record record = random_record(100);
  ASSERT_TRUE(sender_.process(record));
  Record again = record;
  EXPECT_FALSE(sender_.go_on(again));
  ASSERT_TRUE(receiver_.process(record));
  EXPECT_TRUE(receiver_.begin(again));
  EXPECT_FALSE(receiver_.go_on(again));
}

}  // namespace
}  // namespace gangway::net
