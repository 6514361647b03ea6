package wire

// MaxSketchCellCount bounds a sketch.
const MaxSketchCellCount = 4096

// SketchCell is one cell of a sketch of a partition's committed versions. Package sketch defines its content.
type SketchCell [24]byte

func (c *codec) codeSketch(cells *[]SketchCell) {
	codeLength(c, cells, len(SketchCell{}), MaxSketchCellCount)
	for index := range *cells {
		c.codeArray((*cells)[index][:])
	}
}
