package dev.waybill.testing.client;

class DbtAdapterPart1Test extends DbtAdapterPart {
  DbtAdapterPart1Test() {
    super(1);
  }
}
