// KafkaJS, behind the command line of testing/clients/README.md.

const readline = require('node:readline')
const { CompressionTypes, Kafka, Partitioners, logLevel } = require('kafkajs')

const [command, bootstrap, topic, ...options] = process.argv.slice(2)
const kafka = new Kafka({
  brokers: bootstrap.split(','),
  logLevel: logLevel.WARN,
  logCreator: () => entry => console.error(JSON.stringify(entry.log)),
})
const input = () => readline.createInterface({ input: process.stdin })

async function produce(codec, transactionalId) {
  const compression = { none: CompressionTypes.None, gzip: CompressionTypes.GZIP }[codec]
  const producer = kafka.producer({
    idempotent: true,
    transactionalId,
    createPartitioner: Partitioners.DefaultPartitioner,
    retry: { retries: Number.MAX_SAFE_INTEGER, maxRetryTime: 1000 },
  })
  await producer.connect()
  let sender = producer
  // KafkaJS does no batching of its own, and tells only each batch's first offset.
  for await (const line of input()) {
    if (line === 'begin') {
      sender = await producer.transaction()
    } else if (line === 'commit' || line === 'abort') {
      await sender[line]()
    } else {
      const [written] = await sender.send({ topic, compression, messages: [{ key: line, value: line }] })
      console.log(written.partition, written.baseOffset, line)
    }
  }
  await producer.disconnect()
}

async function consume(groupId) {
  const consumer = kafka.consumer({ groupId, maxWaitTimeInMs: 500 })
  await consumer.connect()
  await consumer.subscribe({ topic, fromBeginning: true })
  await consumer.run({
    eachMessage: async ({ partition, message }) => console.log(partition, message.offset, `${message.value}`),
  })
  for await (const _ of input());
  await consumer.disconnect()
}

;({ produce, consume })[command](...options).then(() => process.exit())
