package dev.waybill.testing.client;

class DbtAdapterPart2Test extends DbtAdapterPart {
  DbtAdapterPart2Test() {
    super(2);
  }
}
